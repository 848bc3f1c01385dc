// The panel that says which firms' models produced the draft, or the selected part of it.

import { persist, sessionPath } from "./api.js";
import { byId, counted, element, percent } from "./dom.js";
import { countWords } from "./prompt.js";
import { explain } from "./refusals.js";

const QUOTE = 110;
const GROWING_MS = 2000;

export class Sources {
  #api;
  #session = null;
  #signal = null;
  /** The store's record, as far as it has been fetched. `length` is that of its text. */
  #record = null;
  #loading = false;
  #later = null;

  constructor(api) {
    this.#api = api;
    document.addEventListener("selectionchange", () => this.refresh());
    // In a narrow window the panel shows only when it is asked for, or while words are selected.
    byId("show-sources").onclick = () => {
      byId("sources").classList.add("asked");
      byId("hide-sources").focus({ preventScroll: true });
    };
    byId("hide-sources").onclick = () => {
      getSelection().empty();
      byId("sources").className = "";
      byId("show-sources").focus({ preventScroll: true });
    };
  }

  open(session, signal) {
    [this.#session, this.#signal, this.#record, this.#loading] = [session, signal, null, false];
    byId("sources-firms").replaceChildren();
    byId("sources-summary").textContent = "Nothing has been written yet.";
    byId("sources-quote").hidden = true;
    byId("sources").className = "";
  }

  /** While the text grows, the record is fetched again now and then, and at once if a selection reaches past it. */
  refresh() {
    const session = this.#session;
    if (!session?.text || this.#signal.aborted) return;
    const selection = selected();
    byId("sources").classList.toggle("selecting", Boolean(selection));
    const needed = selection?.to ?? (session.finish_reason ? session.text.length : 1);
    if (this.#record && needed <= this.#record.length) this.#show(selection);
    else if (!this.#loading) this.#load(session, this.#signal);
    if (!this.#record || this.#record.length >= session.text.length) return;
    this.#later ??= setTimeout(() => {
      this.#later = null;
      if (!this.#loading && !this.#signal.aborted && this.#session.text) this.#load(this.#session, this.#signal);
    }, GROWING_MS);
  }

  async #load(session, signal) {
    this.#loading = true;
    const ask = () => this.#api.read(sessionPath(session.id, "/passages"), { signal });
    const failed = (error) => (byId("sources-summary").textContent = explain(error));
    const record = await persist(ask, signal, failed).catch((error) => error);
    if (signal.aborted) return;
    this.#loading = false;
    if (record instanceof Error) return failed(record);
    const known = this.#record?.length;
    record.length = 0;
    for (const passage of record.passages) {
      Object.assign(passage, { from: record.length, to: (record.length += passage.text.length) });
    }
    this.#record = record;
    if (record.length !== known) this.refresh();
  }

  #show(selection) {
    const { from, to } = selection ?? { from: 0, to: Infinity };
    const { firms, passages } = this.#record;
    const within = passages.filter((passage) => passage.from < to && passage.to > from);
    const quote = selection ? getSelection().toString().trim() : "";
    const shown = JSON.stringify([selection, quote, this.#record.length, this.#session.orphaned]);
    if (shown === this.#record.shown) return;
    this.#record.shown = shown;

    byId("sources-quote").textContent = quote.length > QUOTE ? `${quote.slice(0, QUOTE).toWellFormed()}…` : quote;
    byId("sources-quote").hidden = !quote;
    byId("sources-summary").textContent = this.#summary(selection);
    const total = firms.reduce((sum, firm) => sum + firm.weight, 0);
    const heaviest = Math.max(...firms.map((firm) => firm.weight));
    const rows = firms.map(({ firm, weight, model }, seat) => {
      const servers = [...new Set(within.map((passage) => passage.servers[seat]))].sort((a, b) => a - b);
      const bar = element("span", { className: "bar" });
      bar.style.setProperty("--share", weight / heaviest);
      return element(
        "tr",
        {},
        element("th", { scope: "row" }, firm),
        element("td", {}, bar, percent(weight / total)),
        element("td", { className: "fingerprint", title: model }, model.slice(0, 8)),
        element("td", {}, servers.map((server) => `#${server}`).join(", ")),
      );
    });
    byId("sources-firms").replaceChildren(...(within.length ? rows : []));
  }

  #summary(selection) {
    const blend = `the weighted blend of these ${counted(this.#record.firms.length, "model")}`;
    if (!selection) return `Every generated word came from ${blend}. Select text to see its own record.`;
    if (selection.removed) return "These words are from the clause that was revised, and are not in this draft.";
    const { parent, orphaned } = this.#session;
    const record = orphaned ? "which has been deleted with its record" : "which has its own record";
    // An opening with no earlier draft may have been pasted, or be the edit of a draft that was deleted meanwhile.
    const supplied = parent
      ? `The opening was carried over, with your edits, from the earlier draft, ${record}.`
      : "The opening came with the request. This record does not say who wrote it, or whether a model did.";
    if (selection.to === 0) return supplied;
    const words = countWords(this.#session.text.slice(selection.from, selection.to));
    return `${counted(words, "selected word")} came from ${blend}. ${selection.opening ? supplied : ""}`;
  }
}

/** The selection's offsets in the generated text and whether it takes in the opening, or null. */
function selected() {
  const selection = getSelection();
  if (selection.isCollapsed) return null;
  const range = selection.getRangeAt(0);
  const [from, to] = offsets(byId("generated"), range);
  const [openingFrom, openingTo] = offsets(byId("opening"), range);
  const opening = openingFrom < openingTo;
  return from < to || opening ? { from, to, opening } : selectedInRedline(range);
}

/** Without its deleted parts, the redline is the opening and then the generated text. */
function selectedInRedline(range) {
  const [start, end] = offsets(byId("redline"), range);
  if (byId("redline-box").hidden || start === end) return null;
  function inClause(offset) {
    let kept = 0;
    for (const { localName, textContent: { length } } of byId("redline").children) {
      if (localName !== "del") kept += Math.max(0, Math.min(length, offset));
      offset -= length;
    }
    return kept;
  }
  const [first, last, lead] = [inClause(start), inClause(end), byId("opening").textContent.length];
  if (first === last) return { from: 0, to: 0, removed: true };
  return { from: Math.max(0, first - lead), to: Math.max(0, last - lead), opening: first < lead };
}

function offsets(box, range) {
  const before = (node, offset) => {
    const lead = new Range();
    lead.setStart(box, 0);
    lead.setEnd(node, offset);
    return Math.min(lead.toString().length, box.textContent.length);
  };
  return [before(range.startContainer, range.startOffset), before(range.endContainer, range.endOffset)];
}
