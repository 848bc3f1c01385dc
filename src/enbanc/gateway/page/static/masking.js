// What the firms will get: the gateway's placeholders for the text in the form, and her changes to them.

import { persist } from "./api.js";
import { byId, counted, element, say } from "./dom.js";
import { explain, retrying } from "./refusals.js";

const TYPING_MS = 400;

const outgoing = ({ prompt, messages }) => messages.map(({ content }) => content).join("\n\n") || prompt;

/** Near enough to the gateway's own folding to tell which of her choices is about which words. */
const key = (text) => text.normalize("NFKD").replace(/[\p{M}\p{P}\p{C}\s]/gu, "").toLowerCase() || text;
const without = (terms, others) => terms.filter((term) => !others.some((other) => key(other) === key(term)));

/** The masked text, with each placeholder marked. */
export function marked(masking) {
  const real = new Map(masking.masks.map(({ placeholder, text }) => [placeholder, text]));
  const parts = outgoing(masking).split(/(\[[^[\]]*\])/);
  return parts.map((part) => (real.has(part) ? element("mark", { title: real.get(part) }, part) : part));
}

/** A warning about the terms that she asked to hide and that matched nothing, or "". */
export function hidNothing(masking) {
  const quoted = (masking?.unmatched ?? []).map((term) => `“${term}”`).join(", ");
  return quoted && `Nothing was hidden for ${quoted}. Check the spelling. A published precedent is always sent as it is.`;
}

export class Masking {
  #api;
  #request;
  #fields = byId("composer").elements;
  #asked = null;
  #preview = new AbortController();
  #typing;

  /** `request` gives the form's text, matter and parent, or false if it has no text. */
  constructor(api, request) {
    this.#api = api;
    this.#request = request;
    byId("hide-term").onclick = () => this.addTyped();
    byId("to-masking").onclick = () => byId("masking").scrollIntoView();
    byId("term").onkeydown = (event) => {
      if (event.key !== "Enter") return;
      event.preventDefault();
      this.addTyped();
    };
  }

  /** A session's `mask`. */
  get value() {
    return this.#fields.masked.checked && JSON.parse(this.#fields.terms.value);
  }

  /** Hide the term that is in the box, if any. */
  addTyped() {
    const term = byId("term").value.trim().toWellFormed();
    byId("term").value = "";
    if (term) this.#choose(term, "hide");
  }

  /** Go on hiding the terms of a parent that has been deleted, but for those that she has just released. */
  keepHidden(terms) {
    const { hide = [], release = [] } = JSON.parse(this.#fields.terms.value);
    const kept = without(terms, [...hide, ...release]);
    this.#fields.terms.value = JSON.stringify({ hide: [...hide, ...kept], release });
    this.refresh();
  }

  refresh() {
    const request = this.#request();
    const body = { ...request, mask: this.value };
    if (JSON.stringify(body) === this.#asked) return;
    this.#cancel();
    this.#asked = JSON.stringify(body);
    byId("masking").hidden = !body.mask;
    if (!body.mask || !request) return this.clear();
    byId("masking").ariaBusy = true;
    this.#typing = setTimeout(() => this.#fetch(body, this.#preview.signal), TYPING_MS);
  }

  clear() {
    this.#cancel();
    this.#show(null);
  }

  #cancel() {
    clearTimeout(this.#typing);
    this.#preview.abort();
    [this.#preview, this.#asked] = [new AbortController(), null];
  }

  async #fetch(body, signal) {
    const problem = byId("masking-problem");
    try {
      const ask = () => this.#api.read("v1/masks", { method: "POST", body, signal });
      const masking = await persist(ask, signal, retrying(problem));
      if (!signal.aborted) this.#show(masking);
    } catch (error) {
      if (signal.aborted) return;
      this.#show(null);
      say(problem, explain(error));
    }
  }

  #show(masking) {
    const chip = (term, list, title, note) => {
      const properties = { type: "button", className: `chip ${list}`, title, onclick: () => this.#choose(term, list) };
      return element("button", properties, element("bdi", {}, term), " ", note);
    };
    const sent = masking ? outgoing(masking) : "";
    const hidden = masking?.masks.filter(({ placeholder }) => sent.includes(placeholder)) ?? [];
    const letters = key(sent);
    const released = masking?.terms.release.filter((term) => letters.includes(key(term)) || sent.includes(term)) ?? [];
    const unmatched = masking?.unmatched ?? [];
    byId("masks").replaceChildren(
      ...hidden.map((mask) => chip(mask.text, "release", "Let the firms see this", element("mark", {}, mask.placeholder))),
      ...released.map((term) => chip(term, "hide", "Hide this again", "is sent as it is")),
      ...unmatched.map((term) => chip(term, "forget", "Take this term back", "hides nothing")),
    );
    byId("outgoing").replaceChildren(...(masking ? marked(masking) : []));
    byId("outgoing-box").hidden = byId("to-masking").hidden = !masking;
    byId("to-masking").textContent = `${counted(hidden.length, "term")} hidden: see what the firms will get`;
    // A published precedent comes first and has no placeholder.
    if (!byId("outgoing").scrollTop) byId("outgoing").scrollTop = byId("outgoing").querySelector("mark")?.offsetTop - 40;
    byId("masking").ariaBusy = false;
    say(byId("masking-problem"), hidNothing(masking), "wait");
  }

  /** Put `term` on one list and take it off the other. To forget it takes it off both. */
  #choose(term, list) {
    const { terms } = this.#fields;
    const { hide = [], release = [] } = JSON.parse(terms.value);
    const chosen = { hide: without(hide, [term]), release: without(release, [term]) };
    chosen[list]?.push(term);
    terms.value = JSON.stringify(chosen);
    if (byId("masks").contains(document.activeElement)) byId("masks").focus({ preventScroll: true });
    terms.dispatchEvent(new Event("input", { bubbles: true }));
  }
}
