// Letting the firms read her contract while she types. Only her press sends it, as with a draft.

import { ALWAYS, outputPath, persist, sessionPath } from "./api.js";
import { byId, say } from "./dom.js";
import { explain } from "./refusals.js";
import { READING, sayState, watch } from "./session.js";

/** Characters. The firms read fewer before she could notice. */
const WORTHWHILE = 4000;
const ENDINGS = {
  read: ["The firms have read the contract.", "good"],
  unread: ["The firms stopped reading. They will read the contract when you start.", "wait"],
};
const UNANSWERED = "There is no answer, so the firms may have got the contract as it is shown here.";
const CHANGED = "What the firms would get has changed since you let them read it. They may have the earlier text.";

export class Prefill {
  #api;
  #note = byId("prefill-note");
  #offered = false;
  /** The `contract` that she approved, its `session` to come, and the means to stop `watching` it. */
  #run = null;
  /** The sessions to come of all this visit's runs. */
  #sessions = [];

  constructor(api) {
    this.#api = api;
  }

  /** Take in the form's `contract`, and the whole text that the firms would get, if that is known. */
  review(contract, outgoing) {
    this.#offered = contract.length >= WORTHWHILE && Boolean(outgoing);
    if (!contract) {
      for (const session of this.#sessions) this.#end(session, sessionPath, "DELETE");
      this.leave();
    } else if (this.#run && !outgoing?.startsWith(this.#run.contract)) {
      // Not deleted, or the firms would also forget what comes before the change.
      this.#end(this.#run.session, (id) => outputPath(id, "/cancel"), "POST");
      this.#forget(CHANGED, "wait");
    }
    this.#showOffer();
  }

  /** Send `body`, whose text the firms get with `contract` at its start. Resolves to the refusal, if there is one. */
  async start(body, contract) {
    if (this.#run) return;
    const session = this.#api.read("v1/prefills?prompt=0", { method: "POST", body });
    const { watching } = (this.#run = { contract, session, watching: new AbortController() });
    this.#sessions.push(session);
    this.#showOffer();
    say(this.#note, "Sending the contract…", "busy");
    try {
      const state = await session;
      watching.signal.throwIfAborted();
      await watch(this.#api, state, watching.signal, () => watching.signal.aborted || this.#show(state));
    } catch (error) {
      const message = error.status === 404 ? ENDINGS.unread : [error.unsure ? UNANSWERED : explain(error, true)];
      if (!watching.signal.aborted) this.#forget(...message);
      return error;
    }
  }

  /** She leaves the form. The firms read on, for the draft that she has started or may start. */
  leave() {
    this.#sessions = [];
    this.#forget();
  }

  #show(session) {
    if (["stop", "length"].includes(session.finish_reason)) return say(this.#note, ...ENDINGS.read);
    if (session.finish_reason) return this.#forget(...ENDINGS.unread);
    sayState(this.#note, session, "contract");
    if (this.#note.hidden) say(this.#note, READING, "busy");
  }

  #showOffer() {
    byId("prefill").hidden = !this.#offered || Boolean(this.#run);
  }

  #forget(message, tone) {
    this.#run?.watching.abort();
    this.#run = null;
    this.#showOffer();
    say(this.#note, message, tone);
  }

  /** If this fails, the gateway erases the session in its own time. */
  #end(session, path, method) {
    session.then(({ id }) => persist(() => this.#api.read(path(id), { method }), ALWAYS)).catch(() => {});
  }
}
