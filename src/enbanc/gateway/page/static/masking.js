// What the firms will get: the gateway's placeholders for the text in the form, and her changes to them.

import { ALWAYS, newKey, persist } from "./api.js";
import { erasureQuestion } from "./deleting.js";
import { byId, counted, element, percent, say } from "./dom.js";
import { showText } from "./longtext.js";
import { explain, retrying } from "./refusals.js";
import { postSlowly } from "./stream.js";

const TYPING_MS = 400;
/** Characters. A notice about fewer would only move the terms from under her pointer. */
const MOMENTS_WORK = 5000;
const FINDING = "Finding names, addresses and amounts";
const NO_CHOICES = "No choice is kept for this matter.";
const ERASED = "Those choices are erased.";

export const outgoing = ({ prompt, messages = [] }) => messages.map(({ content }) => content).join("\n\n") || prompt;

/** Only the gateway knows which spellings are one term, so terms are compared exactly here. */
const without = (terms, others) => terms.filter((term) => !others.includes(term));

/** What the firms would get for this request. A session that is given its `preview` sends that or nothing. */
export const preview = (api, body, signal = ALWAYS, onProgress = () => {}) =>
  postSlowly(api, "v1/masks", body, signal, onProgress);

/** Those of `terms` that are spellings of `term`. The gateway shows it by letting their Hide overrule its release. */
async function spellings(api, term, terms, signal) {
  const found = [];
  for (const other of terms) {
    const body = { prompt: term, matter: newKey(), mask: { hide: [other], release: [term] } }; // a matter with no Hides
    const masking = await persist(() => preview(api, body, signal), signal);
    if (!masking.terms.release.length) found.push(other);
  }
  return found;
}

/** Show the masked text in `box`, if there is one, with each placeholder marked. */
export const showMasked = (box, masking) => showText(box, masking ? outgoing(masking) : "", masking?.masks);

const quoted = (terms = []) => terms.map((term) => `“${term}”`).join(", ");

/** Warnings about the terms that she asked to hide and that matched nothing, and about hidden verbs, or "". */
export function maskingWarnings(masking) {
  const [unmatched, verbs] = [quoted(masking?.unmatched), quoted(masking?.possible_verbs)];
  return [
    unmatched && `Nothing was hidden for ${unmatched}. Check the spelling. A published precedent is always sent as it is.`,
    verbs && `Hidden as the first word of a name: ${verbs}. If that is your verb, choose it among the hidden terms, and it alone is sent.`,
  ].filter(Boolean).join(" ");
}

export class Masking {
  #api;
  #request;
  #onShown;
  #fields = byId("composer").elements;
  #asked = null;
  /** The preview on screen, and the request that it answers. */
  #shown = null;
  #answered = null;
  #preview = new AbortController();
  #typing;
  /** Aborted once she hides a term or leaves the form, after which no earlier release may take anything back. */
  #releasing = new AbortController();

  /** `request` gives the form's text, matter and parent, or false if it has no text. `onShown` hears of each preview. */
  constructor(api, request, onShown) {
    [this.#api, this.#request, this.#onShown] = [api, request, onShown];
    byId("enlarge").onclick = () => this.enlarge(byId("enlarge").ariaExpanded !== "true");
    byId("hide-term").onclick = () => this.addTyped();
    byId("to-masking").onclick = () => byId("masking").scrollIntoView();
    byId("term").onkeydown = (event) => {
      if (event.key !== "Enter") return;
      event.preventDefault();
      this.addTyped();
    };
  }

  /** Her choices that no draft has yet taken to the gateway. Each release has the version that she had `seen` then. */
  get #choices() {
    return { hide: [], release: [], seen: {}, ...JSON.parse(this.#fields.terms.value) };
  }

  /** The terms that she has hidden in this form. */
  get hidden() {
    return this.#choices.hide;
  }

  get #body() {
    return { ...this.#request(), mask: this.#fields.masked.checked && this.#choices };
  }

  /** The text that the firms would get, as far as she has been shown it. */
  get outgoing() {
    const known = this.#fields.masked.checked ? this.#shown : this.#request();
    return known ? outgoing(known) : null;
  }

  /** Give the preview the form's whole width, in place of the fields, or take that back. */
  enlarge(large) {
    byId("composer").classList.toggle("checking", large);
    Object.assign(byId("enlarge"), { ariaExpanded: large, textContent: large ? "Back to the form" : "Check it at full size" });
  }

  /** A session's `mask`, and the preview that she has `read`. Null if the firms would get anything else. */
  async agreed() {
    const [read, body] = [this.#shown, this.#body];
    if (!body.mask) return { mask: false };
    if (JSON.stringify(body) !== this.#answered) {
      const masking = await preview(this.#api, body);
      if (JSON.stringify(this.#body) !== JSON.stringify(body)) return null;
      this.#cancel();
      this.#asked = JSON.stringify(body);
      this.#show(masking);
      if (!read || outgoing(read) !== outgoing(masking)) return null;
    }
    return { mask: this.#choices, read: this.#shown };
  }

  /** Ask again, since the gateway's answer to the same request has changed. */
  renew() {
    this.clear();
    this.refresh();
  }

  /** Hide the term that is in the box, if any. */
  addTyped() {
    const term = byId("term").value.trim().toWellFormed();
    byId("term").value = "";
    if (term) this.#choose(term, "hide");
  }

  /** Go on hiding the terms of a deleted parent, which may be another matter's, but for those that she has just released. */
  keepHidden(terms) {
    const { hide, release, seen } = this.#choices;
    const kept = without(terms, [...hide, ...release]);
    this.#fields.terms.value = JSON.stringify({ hide: [...hide, ...kept], release, seen });
    this.refresh();
  }

  /** Erase the choices that the gateway keeps for `matter`. A Hide that comes after her question stays. */
  async erase(matter, problem) {
    try {
      const chosen = await this.#api.read(`v1/choices?${new URLSearchParams({ matter })}`);
      if (!chosen.hide.length && !chosen.release.length) return say(problem, NO_CHOICES, "plain");
      if (!confirm(erasureQuestion(matter, chosen))) return;
      await this.#api.read(`v1/choices?${new URLSearchParams({ matter, seen: chosen.version })}`, { method: "DELETE" });
      this.renew();
      say(problem, ERASED, "good");
    } catch (error) {
      say(problem, explain(error));
    }
  }

  refresh() {
    const body = this.#body;
    const asked = JSON.stringify(body);
    if (asked === this.#asked) return;
    this.#cancel();
    this.#asked = asked;
    byId("masking").hidden = !body.mask;
    if (!body.mask) this.enlarge(false);
    if (!body.mask || !(body.prompt ?? body.messages)) return this.clear();
    byId("masking").ariaBusy = true;
    if (!this.#shown && byId("finding").hidden) say(byId("finding"), `${FINDING}…`, "busy");
    this.#typing = setTimeout(() => this.#fetch(body, this.#preview.signal), TYPING_MS);
  }

  clear() {
    this.#endReleases();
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
    const onProgress = ({ searched, length }) => {
      if (!length || (this.#shown && length - searched < MOMENTS_WORK)) return;
      const done = searched / length;
      say(byId("finding"), `${FINDING}: ${percent(done, 0)}. No firm gets anything meanwhile.`, "busy", done);
    };
    try {
      const masking = await persist(() => preview(this.#api, body, signal, onProgress), signal, retrying(problem));
      if (!signal.aborted) this.#show(masking);
    } catch (error) {
      if (signal.aborted) return;
      this.#show(null);
      this.#offerToForget();
      say(problem, explain(error, !this.#fields.opening.value.trim()));
    }
  }

  #chip(term, list, title, note) {
    const properties = { type: "button", className: `chip ${list}`, title, onclick: () => this.#choose(term, list) };
    return element("button", properties, element("bdi", {}, term), " ", note);
  }

  /** One of her choices may be what the gateway refuses. */
  #offerToForget() {
    const { hide, release } = this.#choices;
    const chips = (terms, note) => terms.map((term) => this.#chip(term, "forget", "Take this choice back", note));
    byId("masks").replaceChildren(...chips(hide, "is to be hidden"), ...chips(release, "is to be released"));
  }

  #show(masking) {
    [this.#shown, this.#answered] = [masking, masking && this.#asked];
    const chip = (...parts) => this.#chip(...parts);
    const sent = masking ? outgoing(masking) : "";
    const { has, onlyTheEnd } = showMasked(byId("outgoing"), masking);
    const hidden = masking?.masks.filter(({ placeholder }) => has.has(placeholder)) ?? [];
    const [released, unmatched] = [masking?.terms.release ?? [], masking?.unmatched ?? []];
    byId("masks").replaceChildren(
      ...(masking?.possible_verbs ?? []).map((word) => chip(word, "release", "Let the firms see this word alone", "may be a verb")),
      ...hidden.map((mask) => chip(mask.text, "release", "Let the firms see this", element("mark", {}, mask.placeholder))),
      ...released.map((term) => chip(term, "hide", "Hide this again", "is sent as it is")),
      ...unmatched.map((term) => chip(term, "forget", "Take this term back", "hides nothing")),
    );
    byId("outgoing-box").hidden = byId("to-masking").hidden = !masking;
    byId("to-masking").textContent = `${counted(hidden.length, "term")} hidden: see what the firms will get`;
    byId("enlarge").hidden = byId("outgoing").childElementCount < 2;
    if (byId("enlarge").hidden) this.enlarge(false);
    bringIntoSight(byId("outgoing"), onlyTheEnd);
    say(byId("finding"));
    byId("masking").ariaBusy = false;
    say(byId("masking-problem"), maskingWarnings(masking), "wait");
    // A release goes with its words, or it would be saved in whichever matter the form is next used for.
    const { hide, release } = this.#choices;
    const typed = outgoing(this.#request() || {}) ?? ""; // Another name inside a released one stays hidden.
    const inUse = release.filter((term) => sent.includes(term) || typed.includes(term));
    if (masking && inUse.length < release.length) this.#set({ hide, release: inUse });
    this.#onShown();
  }

  /** Put `term` on one list and take it off the other. To forget it takes it off both. */
  #choose(term, list) {
    const { hide, release, seen } = this.#choices;
    const chosen = { hide: without(hide, [term]), release: without(release, [term]) };
    chosen[list]?.push(term);
    chosen.seen = { ...seen, [term]: this.#shown?.version ?? 0 };
    if (byId("masks").contains(document.activeElement)) byId("masks").focus({ preventScroll: true });
    this.#set(chosen);
    if (list === "hide") this.#endReleases();
    if (list === "release") this.#releaseSpellings(term, chosen.hide, chosen.seen[term]);
  }

  /** A chip spells its term as the text does, and she may have typed it otherwise. If this fails, it stays hidden. */
  async #releaseSpellings(term, hidden, version) {
    const { signal } = this.#releasing;
    const same = await spellings(this.#api, term, hidden, signal).catch(() => []);
    if (signal.aborted || !same.length) return;
    const { hide, release, seen } = this.#choices;
    const released = [...without(release, [term]), term];
    this.#set({ hide: without(hide, same), release: released, seen: { ...seen, [term]: version } });
  }

  #endReleases() {
    this.#releasing.abort();
    this.#releasing = new AbortController();
  }

  #set({ hide, release, seen = this.#choices.seen }) {
    const ofReleases = Object.entries(seen).filter(([term]) => release.includes(term));
    this.#fields.terms.value = JSON.stringify({ hide, release, seen: Object.fromEntries(ofReleases) });
    this.#fields.terms.dispatchEvent(new Event("input", { bubbles: true }));
  }
}

/** Her words after a long contract if she is `typing` them, or else the end of a published precedent. */
function bringIntoSight(box, typing) {
  const top = (node) => node?.getBoundingClientRect().top;
  if (typing) box.scrollTop = box.scrollHeight;
  else if (!box.scrollTop) box.scrollTop = top(box.querySelector("mark")) - top(box) - 40;
}
