// Letting the firms read her contract while she types. Only her press sends it, as with a draft.

import { ALWAYS, newKey, outputPath, persist, sessionPath, sleep } from "./api.js";
import { byId, say } from "./dom.js";
import { drop, keep, recall } from "./kept.js";
import { explain } from "./refusals.js";
import { READING, sayState, watch } from "./session.js";

/** Characters. The firms read fewer before she could notice. */
const WORTHWHILE = 4000;
const ENDINGS = {
  read: ["The firms have read the contract.", "good"],
  unread: ["The firms stopped reading, and may have the contract already. They will read it when you start.", "wait"],
};
const SENT = "The contract was sent for the firms to read.";
const UNANSWERED = "There is no answer, so the firms may have got the contract as it is shown here.";
const CHANGED = "What the firms would get has changed since you let them read it. They may have the earlier text.";

/** A request that got no answer may still be on its way. It is looked for this often, and for this long. */
const [SEEK_MS, SOUGHT_MS] = [1000, 600_000];
/** The slot of the requests that have no answer, by key. Each has its `form`, its `time`, and its `end` if she withdrew it. */
const ASKED = "approving";

const slotOf = (form) => `approved-${form}`;

/**
 * The tab keeps each form's approvals, as it keeps the form: the `ids` of their sessions, the `note` that stays true
 * whatever comes next, and the `run` that is in force, with its `contract`,
 * what was `hidden` then, the `matter`, her own `words`, and its `id`.
 */
export class Prefill {
  #api;
  #note = byId("prefill-note");
  #offered = false;
  /** The slot of the form on screen. */
  #form = null;
  /** Whether this visit has yet to learn what the firms would get. */
  #opening = false;
  #watching = new AbortController();
  /** The keys of the requests whose answers this page still waits for. */
  #underWay = new Set();

  constructor(api) {
    this.#api = api;
    for (const key in recall(ASKED)) this.#seek(key);
  }

  /** Show what she approved in this form before. */
  open(form) {
    [this.#form, this.#opening] = [form, true];
    this.#resume();
  }

  /** She leaves the form. The firms read on, for the draft that she has started or may start. */
  leave() {
    this.open(null);
  }

  /** A draft has all the text of this form, so nothing is left to withdraw. */
  settle(form) {
    drop(slotOf(form));
  }

  /** Erase all that she approved in the form on screen. */
  discard() {
    this.#erase();
    drop(slotOf(this.#form));
    this.#resume();
  }

  #erase() {
    for (const id of this.#kept.ids) this.#delete(id);
    for (const [key, request] of this.#awaited) noteAsked(key, { ...request, end: "delete" });
  }

  /** Take in the form's `contract`, the whole text that the firms would get, if that is known, and her choices. */
  review(contract, outgoing, { hidden, matter, words }) {
    this.#offered = contract.length >= WORTHWHILE && Boolean(outgoing);
    this.#opening &&= !outgoing;
    if (!contract) {
      if (!wasApproved(this.#form)) return this.discard();
      this.#erase();
      return this.#update(this.#form, { ids: [], run: null, note: [CHANGED, "wait"] });
    }
    const { run } = this.#kept;
    const stands = contract && run?.contract && (this.#opening || outgoing?.startsWith(run.contract));
    // These do not wait for a preview, and may bear only on her own words, which were sent too.
    const overruled = run && !run.read && (matter !== run.matter || !words.includes(run.words));
    if (run && (!stands || overruled || hidden.some((term) => !run.hidden.includes(term)))) {
      // Not deleted, or the firms would also forget what comes before the change.
      if (run.id) this.#cancel(run.id);
      for (const [key, request] of this.#awaited) noteAsked(key, { end: "cancel", ...request });
      this.#update(this.#form, { run: null, note: [CHANGED, "wait"] });
    } else this.#showOffer(run);
  }

  /** Send `body`, whose text the firms get with `contract` at its start. Resolves to the refusal, if there is one. */
  async start(body, contract, { hidden, matter, words }) {
    if (this.#kept.run) return;
    const [form, run] = [this.#form, { contract, hidden, matter, words }];
    const key = newKey();
    noteAsked(key, { form, time: Date.now() });
    this.#underWay.add(key);
    keep(slotOf(form), { ...this.#kept, run, note: [UNANSWERED] });
    this.#resume();
    try {
      const asking = this.#api.read("v1/prefills?prompt=0", { method: "POST", body, headers: { "Idempotency-Key": key } });
      const { id } = await asking.finally(() => this.#underWay.delete(key));
      this.#answered(key, id, run);
    } catch (error) {
      if (!recall(ASKED)?.[key]?.end) this.#update(form, { run: null, note: [error.unsure ? UNANSWERED : explain(error, true)] });
      if (error.unsure) this.#seek(key);
      else noteAsked(key);
      return error;
    }
  }

  /** Find the session of a request whose answer was lost. She is offered a new approval, so this one stops. */
  async #seek(key) {
    for (const { time } = recall(ASKED)[key]; ; await sleep(SEEK_MS)) {
      const { id, status } = await this.#api.read(`v1/prefills?prompt=0&key=${key}`).catch((error) => error);
      if (id) return this.#answered(key, id);
      if (status === 401) return;
      if (status === 404 && Date.now() > time + SOUGHT_MS) return noteAsked(key);
    }
  }

  /** With no `run` to put in force, the session ends. The request is kept until that is done, for the next reload. */
  async #answered(key, id, run) {
    const { form, end = run ? null : "cancel" } = recall(ASKED)[key];
    const ids = [...(recall(slotOf(form))?.ids ?? []), id];
    if (end !== "delete") this.#update(form, end ? { ids } : { ids, run: { ...run, id }, note: [SENT, "busy"] });
    if (end) await (end === "delete" ? this.#delete(id) : this.#cancel(id));
    noteAsked(key);
  }

  get #kept() {
    return recall(slotOf(this.#form)) ?? { ids: [], note: [], run: null };
  }

  get #awaited() {
    return Object.entries(recall(ASKED) ?? {}).filter(([, { form }]) => form === this.#form);
  }

  #update(form, changes) {
    const kept = recall(slotOf(form));
    if (kept) keep(slotOf(form), { ...kept, ...changes });
    if (form === this.#form) this.#resume();
  }

  /** Show what is kept, and follow its run if that has not been read. */
  #resume() {
    this.#watching.abort();
    const { run, note } = this.#kept;
    const sending = this.#awaited.some(([key, { end }]) => this.#underWay.has(key) && !end);
    if (run && !run.id && !sending) return this.#update(this.#form, { run: null }); // A reload lost the answer.
    byId("not-sent").hidden = wasApproved(this.#form);
    say(this.#note, ...(sending ? ["Sending the contract…", "busy"] : note));
    this.#showOffer(run);
    if (run?.id && !run.read) this.#follow(run, (this.#watching = new AbortController()).signal);
  }

  async #follow(run, signal) {
    try {
      const session = await persist(() => this.#api.read(outputPath(run.id), { signal }), signal);
      signal.throwIfAborted();
      await watch(this.#api, session, signal, () => signal.aborted || this.#show(session, run));
    } catch (error) {
      if (signal.aborted) return;
      if (error.status === 404) this.#update(this.#form, { run: null, note: ENDINGS.unread });
      else say(this.#note, `${SENT} ${explain(error, true)}`);
    }
  }

  #show(session, run) {
    const read = ["stop", "length"].includes(session.finish_reason);
    if (read) return this.#update(this.#form, { run: { ...run, read }, note: ENDINGS.read });
    if (session.finish_reason) return this.#update(this.#form, { run: null, note: ENDINGS.unread });
    sayState(this.#note, session, "contract");
    if (this.#note.hidden) say(this.#note, READING, "busy");
  }

  #showOffer(run) {
    byId("prefill").hidden = !this.#offered || Boolean(run);
  }

  #cancel = (id) => this.#end(outputPath(id, "/cancel"), "POST");

  #delete = (id) => this.#end(sessionPath(id), "DELETE");

  /** If this fails, the gateway erases the session in its own time. */
  #end(path, method) {
    return persist(() => this.#api.read(path, { method, keepalive: true }), ALWAYS).catch(() => {});
  }
}

/** With no `request`, it is forgotten. */
function noteAsked(key, request) {
  const asked = { ...recall(ASKED), [key]: request };
  if (Object.values(asked).some(Boolean)) keep(ASKED, asked);
  else drop(ASKED);
}

/** Whether the firms have, or may get, some version of this form's text. */
function wasApproved(form) {
  const kept = recall(slotOf(form));
  return Boolean(kept && (kept.ids.length || [UNANSWERED, CHANGED].includes(kept.note[0])));
}
