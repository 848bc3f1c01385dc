// One session: its text as it is committed, and what can be done with it.

import { persist, sessionPath } from "./api.js";
import { byId, counted, dateTime, element, listed, say } from "./dom.js";
import { announceDeleted } from "./kept.js";
import { countWords, split } from "./prompt.js";
import { Sources } from "./sources.js";
import { inherited, start } from "./start.js";
import { markState } from "./states.js";
import { follow } from "./stream.js";

const NEAR_END_PX = 40;
const RECONNECTING = "The connection was lost. Drafting goes on, and this page will catch up by itself.";
const ENDINGS = {
  length: ["The length limit cut this clause off. Choose “Edit and continue” to carry on from here.", "wait"],
  cancelled: ["You stopped this draft. What was written is saved.", "plain"],
  roster_retired: ["The operator retired the models that were writing this. You can continue with the new ones."],
  failed: ["This draft could not be finished. What was written is saved."],
};

/** The session, however long the gateway takes to come back. */
export const load = (api, id, signal, onRetry) =>
  persist(() => api.read(sessionPath(id), { signal }), signal, onRetry);

export class Draft {
  #api;
  #on;
  #sources;
  #session = null;
  #text = new Text();

  /** `on.started` and `on.changed` are each called with a session. */
  constructor(api, on) {
    this.#api = api;
    this.#on = on;
    this.#sources = new Sources(api);
    byId("generated").append(this.#text);
    this.#action("stop", (session) => this.#stop(session));
    this.#action("edit", (session) => this.#edit(session));
    this.#action("reseed", (session) => this.#reseed(session));
    this.#action("copy", () => this.#copy());
    this.#action("export", (session) => this.#export(session));
    this.#action("delete", (session) => this.#delete(session));
  }

  /** Show the session, and follow it until it ends or `signal` aborts. */
  async open(session, signal) {
    const { precedent, opening } = split(session);
    this.#session = session;
    this.#text.data = session.text;
    byId("opening").textContent = opening;
    byId("precedent").textContent = precedent;
    Object.assign(byId("precedent-box"), { hidden: !precedent, open: false });
    byId("draft-title").textContent = session.matter || "Draft clause";
    byId("draft-facts").textContent = `${dateTime(session.created_at)} · seed ${session.seed}`;
    Object.assign(byId("parent"), { hidden: !session.parent, href: `#/draft/${session.parent}` });
    say(byId("draft-problem"));
    byId("draft").hidden = false;
    this.#sources.open(session, signal);
    this.#update({});
    if (session.finish_reason) return;

    const running = () => this.#update({ state: "running", waiting_for: [] });
    const done = await follow(this.#api, session.id, session.count, signal, {
      connected: running,
      resumed: running,
      paused: ({ waiting_for }) => this.#update({ state: "paused", waiting_for }),
      lost: () => say(byId("draft-notice"), RECONNECTING, "wait"),
      commit: ({ start, tokens, text }) => this.#append(text, { count: start + tokens.length }),
    });
    this.#append(done.text, { finish_reason: done.finish_reason, error: done.error, waiting_for: [] });
  }

  close() {
    byId("draft").hidden = true;
  }

  /** Appending to the one text node leaves the reader's selection alone. */
  #append(text, changes) {
    const page = document.scrollingElement;
    const atEnd = page.scrollHeight - page.scrollTop - page.clientHeight < NEAR_END_PX;
    this.#text.appendData(text);
    this.#update({ ...changes, text: this.#text.data });
    if (atEnd && getSelection().isCollapsed) page.scrollTop = page.scrollHeight;
  }

  #update(changes) {
    const session = Object.assign(this.#session, changes);
    const { finish_reason, waiting_for, error } = session;
    markState(byId("draft-state"), session);
    byId("draft").dataset.state = finish_reason ?? session.state;
    byId("stop").hidden = Boolean(finish_reason);
    byId("draft-words").textContent = counted(countWords(byId("clause").textContent), "word");
    if (waiting_for.length) {
      const why = "Every word needs every firm's model. Drafting will resume by itself.";
      say(byId("draft-notice"), `Paused: waiting for ${listed(waiting_for)}. ${why}`, "wait");
    } else {
      const [message, tone] = ENDINGS[finish_reason] ?? [];
      say(byId("draft-notice"), error ? `${message} The reason: ${error}` : message, tone);
    }
    this.#sources.refresh();
    this.#on.changed(session);
  }

  #action(id, run) {
    const button = byId(id);
    button.onclick = async () => {
      button.disabled = true;
      say(byId("draft-problem"));
      await run(this.#session).catch((error) => say(byId("draft-problem"), error.message));
      button.disabled = false;
    };
  }

  async #stop({ id, finish_reason }) {
    if (finish_reason) return;
    this.#on.changed(await this.#api.read(sessionPath(id, "/cancel"), { method: "POST" }));
  }

  async #edit(session) {
    await this.#stop(session);
    location.hash = `#/edit/${session.id}`;
  }

  /** The new session is a sibling: its opening has the same origin as this one's. */
  async #reseed(session) {
    const { prompt, clause_start, parent } = session;
    const body = { ...inherited(session), prompt, clause_start, parent };
    const sibling = await start(this.#api, body, session.id).catch((error) => {
      if (error.param !== "parent") throw error;
      return start(this.#api, { ...body, parent: session.id }, session.id); // The parent has been deleted.
    });
    this.#on.started(sibling);
    await this.#stop(session);
  }

  async #copy() {
    if (!navigator.clipboard) throw new Error("This browser allows copying only over HTTPS. Select the text instead.");
    await navigator.clipboard.writeText(byId("clause").textContent);
    say(byId("draft-problem"), "Copied to the clipboard.", "good");
  }

  async #export({ id }) {
    const file = await this.#api.read(sessionPath(id, "/export.docx"), { kind: "blob" });
    const href = URL.createObjectURL(file);
    element("a", { href, download: `clause-${id.slice(0, 8)}.docx` }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  }

  async #delete(session) {
    if (!confirm("Delete this draft and its prompt for good?")) return;
    await this.#api.read(sessionPath(session.id), { method: "DELETE", kind: "text" });
    announceDeleted(session.id);
  }
}
