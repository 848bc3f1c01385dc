// The user's own drafts: searched and paged by the gateway, so the list is as quick with 10,000 as with 10.

import { outputPath, persist } from "./api.js";
import { byId, dateTime, element, say } from "./dom.js";
import { announceDeleted } from "./kept.js";
import { explain, retrying } from "./refusals.js";
import { anyInDoubt } from "./start.js";
import { markState } from "./states.js";

const PAGE = 40;
const TYPING_MS = 200;
const LEAD = 24;
const POLL_MS = 5000;
const IDLE_POLL_MS = 60_000;

/** A row has two lines, and the word that was found must be in them. */
const lastWords = (text) => (text.length > LEAD ? `…${text.slice(-LEAD).replace(/^\S*\s/, "").toWellFormed()}` : text);

export class History {
  #api;
  #rows = new Map();
  /** An answer that is on its way may still list them. */
  #deleted = new Set();
  #next = null;
  #current = [];
  #request = new AbortController();

  constructor(api) {
    this.#api = api;
    let typing;
    byId("search").oninput = () => {
      clearTimeout(typing);
      this.#withdraw();
      typing = setTimeout(() => this.#fetch(), TYPING_MS);
    };
    byId("matter-filter").onchange = () => {
      this.#withdraw();
      this.#fetch();
    };
    byId("older").onclick = () => this.#fetch(this.#next);
    // Drafts go on being written while another is on screen, and a start that has no answer may land at any time.
    setInterval(() => (anyInDoubt() || [...this.#rows.values()].some((row) => row.open)) && this.#poll(), POLL_MS);
    // She also makes drafts in other tabs and programs.
    setInterval(() => this.#poll({ everyRow: true }), IDLE_POLL_MS);
    addEventListener("focus", () => this.#poll({ everyRow: true }));
  }

  async reload() {
    await this.#fetch();
    await this.#fetchMatters();
  }

  /** The other rows stay, and so does her place among them. */
  remove(id) {
    this.#deleted.add(id);
    this.#rows.get(id)?.link.parentElement.remove();
    this.#rows.delete(id);
    return this.#rows.size ? this.#fetchMatters() : this.reload();
  }

  /** Mark the drafts that are on screen. */
  select(ids) {
    this.#current = ids;
    for (const [id, { link }] of this.#rows) link.ariaCurrent = ids.includes(id) ? "page" : null;
  }

  update(session) {
    const row = this.#rows.get(session.id);
    if (!row?.open) return;
    markState(row.badge, session);
    row.open = !session.finish_reason;
  }

  /** The rows answer an earlier question. */
  #withdraw() {
    this.#request.abort();
    this.#rows.clear();
    byId("drafts").replaceChildren();
    byId("older").hidden = true;
    say(byId("history-note"), "Searching…", "quiet");
  }

  #path(before) {
    const filters = { limit: PAGE, q: byId("search").value.trim(), matter: byId("matter-filter").value, before };
    return `v1/sessions?${new URLSearchParams(Object.entries(filters).filter(([, value]) => value))}`;
  }

  async #fetch(before = null) {
    this.#request.abort();
    const { signal } = (this.#request = new AbortController());
    const ask = () => this.#api.read(this.#path(before), { signal });
    const page = await persist(ask, signal, retrying(byId("history-note"))).catch((error) => error);
    if (signal.aborted) return;
    if (page instanceof Error) return say(byId("history-note"), explain(page));
    if (!before) {
      this.#rows.clear();
      byId("drafts").replaceChildren();
    }
    byId("drafts").append(...this.#unlisted(page.data).map((session) => this.#row(session)));
    this.#next = page.next;
    byId("older").hidden = !page.next;
    const filtered = byId("search").value.trim() || byId("matter-filter").value;
    const empty = filtered ? "No draft matches." : "Your drafts will appear here. No other user can see them.";
    say(byId("history-note"), this.#rows.size ? "" : empty, "quiet");
    this.select(this.#current);
  }

  async #fetchMatters() {
    const matters = await this.#api.read("v1/matters").catch(() => null);
    if (!matters) return;
    const filter = byId("matter-filter");
    const chosen = filter.value;
    const options = (names) => [...new Set(names)].filter(Boolean).map((name) => new Option(name, name));
    filter.replaceChildren(new Option("All matters", ""), ...options([...matters.data, chosen]));
    filter.value = chosen;
    byId("matters").replaceChildren(...options(matters.data));
  }

  #unlisted(sessions) {
    return sessions.filter(({ id }) => !this.#rows.has(id) && !this.#deleted.has(id));
  }

  /** Put the drafts that the list lacks above it. If they would not join up with its rows, it starts again. */
  #addNewer({ data }) {
    const last = data.findLastIndex(({ id }) => this.#rows.has(id));
    const newer = this.#unlisted(last < 0 ? data : data.slice(0, last));
    if (!newer.length) return;
    if (last < 0) return this.reload();
    for (const session of newer.toReversed()) {
      const older = data.slice(data.indexOf(session)).find(({ id }) => this.#rows.has(id));
      this.#rows.get(older.id).link.parentElement.before(this.#row(session));
    }
    this.select(this.#current);
    this.#fetchMatters();
  }

  /** The ids of `page` and of those after it, as far down as the list goes. Null if the gateway does not answer. */
  async #idsFrom(page) {
    const ids = new Set();
    for (; page; page = await this.#api.read(this.#path(page.next)).catch(() => null)) {
      for (const { id } of page.data) ids.add(id);
      if (!page.next || ids.size >= this.#rows.size) return ids;
    }
    return null;
  }

  /** A row that the gateway no longer lists may have been deleted elsewhere. */
  async #poll({ everyRow = false } = {}) {
    const { signal } = this.#request;
    if (document.hidden) return;
    const page = await this.#api.read(this.#path()).catch(() => null);
    if (!page) return;
    if (!signal.aborted) this.#addNewer(page);
    page.data.forEach((session) => this.update(session));
    const listed = (everyRow || !page.next) && (await this.#idsFrom(page));
    for (const [id, { open }] of [...this.#rows]) {
      const missing = listed && !signal.aborted && !listed.has(id);
      if (!(open || missing) || page.data.some((session) => session.id === id)) continue;
      const gone = (error) => error.status === 404 && announceDeleted(id);
      await this.#api.read(outputPath(id)).then((session) => this.update(session), gone);
    }
  }

  #row(session) {
    const badge = markState(element("span", { className: "badge" }), session);
    const { before, text, after } = session.match ?? {};
    const passage = session.match ? [lastWords(before), element("mark", {}, text), after] : [session.preview];
    const link = element(
      "a",
      { href: `#/draft/${session.id}` },
      element("span", { className: "matter" }, session.matter),
      element("span", { className: "preview", dir: "auto" }, ...passage),
      element("span", { className: "when" }, dateTime(session.created_at), badge),
    );
    this.#rows.set(session.id, { link, badge, open: !session.finish_reason });
    return element("li", {}, link);
  }
}
