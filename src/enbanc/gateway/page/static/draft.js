// One session: its text as it is committed, and what can be done with it.

import { ALWAYS, outputPath, persist, sessionPath, sleep } from "./api.js";
import { deletionQuestion } from "./deleting.js";
import { byId, counted, dateTime, element, say, whileBusy } from "./dom.js";
import { announceDeleted, formSlot } from "./kept.js";
import { showText } from "./longtext.js";
import { outgoing, preview, showMasked } from "./masking.js";
import { pointOut } from "./placeholders.js";
import { countWords, isRevision, split } from "./prompt.js";
import { report } from "./refusals.js";
import { loadRedline, wholeClause } from "./revisions.js";
import { sayState, stop, watch } from "./session.js";
import { Sources } from "./sources.js";
import { STARTING, UNANSWERED, abortStarts, awaited, explainStart, inDoubt, inherited, start } from "./start.js";
import { markState } from "./states.js";

const MARGIN_PX = 24;
/** A draft's account of its time is complete this long after its end. */
const ACCOUNT_MS = 1500;
const TAGS = { kept: "span", inserted: "ins", deleted: "del" };
const CHANGED =
  "Nothing was sent, because the firms would not get what they got for this draft. Read what they would get now, " +
  "and press the button again to send that. To hide more, choose “Edit and continue”.";
const HIDDEN_SINCE = "you hid a term";
const WITHDRAWN =
  "Nothing was sent, because this draft shows a term that you hid later. Check that the firms would not get it now, " +
  "and press the button again to send that. If it still shows, choose “Edit and continue” and hide it.";
const DELETING = "There is no answer yet, so the draft may or may not have been deleted. Trying again…";

export class Draft {
  #api;
  #on;
  #sources;
  #session = null;
  #signal = null;
  /** The signal of the visit in which she confirmed a deletion. */
  #deleting = null;
  #text = new Text();
  #thought = new Text();
  /** What she has been shown that the firms would get for another seed. */
  #read = null;
  #problem = byId("draft-problem");

  /** `on.started` is called with new sessions, and `on.changed` with the one on screen. */
  constructor(api, on) {
    this.#api = api;
    this.#on = on;
    this.#sources = new Sources(api);
    byId("generated").append(this.#text);
    byId("thought").append(this.#thought);
    this.#action("stop", (session) => this.#stop(session));
    this.#action("edit", (session) => this.#rework("edit", session));
    byId("next").onclick = () => (location.hash = `#/next/${this.#session.id}`);
    this.#action("revise", (session) => this.#rework("revise", session));
    this.#action("reseed", (session) => this.#reseed(session, 1));
    this.#action("compare", (session) => this.#reseed(session, 3));
    this.#action("copy", (session) => this.#copy(session));
    this.#action("export", (session) => this.#export(session));
    this.#action("delete", (session) => this.#delete(session));
  }

  /** Show the session, and follow it until it ends or `signal` aborts. */
  async open(session, signal, remark) {
    const { precedent, instruction, opening } = split(session);
    [this.#session, this.#signal] = [session, signal];
    [this.#text.data, this.#thought.data, byId("thought-box").open] = [session.text, "", false];
    byId("opening").textContent = opening;
    for (const [name, text] of Object.entries({ precedent, instruction })) {
      showText(byId(name), text);
      Object.assign(byId(`${name}-box`), { hidden: !text, open: false });
    }
    byId("next").hidden = !precedent;
    byId("redline-box").hidden = true;
    showMasked(byId("sent"), session.masking);
    Object.assign(byId("sent-box"), { hidden: !session.masking?.masks.length, open: false });
    byId("draft-title").textContent = session.matter || "Draft clause";
    byId("draft-facts").textContent = `${dateTime(session.created_at)} · seed ${session.seed}`;
    [this.#read, byId("would-get-box").hidden] = [session.masking, true];
    const link = { href: `#/draft/${session.parent}`, textContent: "Continues an earlier draft" };
    Object.assign(byId("parent"), { hidden: !session.parent, ...link });
    for (const button of byId("draft-footer").querySelectorAll("button")) button.ariaBusy = false;
    say(this.#problem, remark, "plain");
    byId("draft").hidden = false;
    byId("draft-title").focus({ preventScroll: true });
    this.#sources.open(session, signal);
    if (session.parent) {
      const gone = (error) => error.status === 404 && this.orphan(session.parent);
      this.#api.read(outputPath(session.parent), { signal }).catch(gone);
    }
    const again = formSlot("again", session.id);
    if (awaited(again)) this.#attempt(() => this.#await(awaited(again).outcome));
    else if (inDoubt(again)) say(this.#problem, UNANSWERED, "wait");
    say(byId("slow-reason"), session.slow_reason ?? "", "plain");
    const wasOpen = !session.finish_reason;
    const watching = watch(this.#api, session, signal, (text) => this.#update(text));
    // Show the words that are being written, or else the place where the models took over.
    const lines = byId(session.finish_reason ? "opening" : "generated").getBoundingClientRect();
    scrollBy(0, Math.max(0, hiddenBelow(lines) + (session.finish_reason ? innerHeight / 4 : 0)));
    await watching;
    if (wasOpen) this.#sayWhySlow(session, signal);
    if (isRevision(session)) await this.#showRedline(session, signal);
  }

  close() {
    byId("draft").hidden = true;
  }

  /** Hear that a session was deleted. It may be the one that this continues. */
  orphan(id) {
    if (this.#session?.parent !== id) return;
    this.#session.orphaned = true;
    byId("parent").removeAttribute("href");
    byId("parent").textContent = "Continues a draft that has been deleted";
    this.#sources.refresh();
  }

  /** Appending to the one text node leaves the reader's selection alone. */
  #update(text) {
    const session = this.#session;
    const endHidden = () => hiddenBelow(byId("clause").getBoundingClientRect());
    const following = !byId("stop").hidden && endHidden() < 2 * MARGIN_PX && getSelection().isCollapsed;
    this.#text.appendData(text);
    this.#thought.appendData(session.thought.slice(this.#thought.length));
    byId("thought-box").hidden = !session.thought;
    markState(byId("draft-state"), session);
    byId("draft").dataset.state = session.finish_reason ?? session.state;
    if (session.finish_reason && document.activeElement === byId("stop")) byId("edit").focus({ preventScroll: true });
    byId("stop").hidden = Boolean(session.finish_reason);
    byId("draft-words").textContent = counted(countWords(byId("clause").textContent), "word");
    sayState(byId("draft-notice"), session);
    pointOut(session, byId("clause"), byId("made-up"));
    if (following) scrollBy(0, Math.max(0, endHidden()));
    this.#sources.refresh();
    this.#on.changed(session);
  }

  async #sayWhySlow({ id }, signal) {
    await sleep(ACCOUNT_MS);
    const ended = await this.#api.read(outputPath(id), { signal }).catch(() => null);
    if (ended?.slow_reason && !signal.aborted) say(byId("slow-reason"), ended.slow_reason, "plain");
  }

  async #showRedline(session, signal) {
    const { parts, broken_off, unreached } = (session.redline = await loadRedline(this.#api, session, signal));
    byId("redline").replaceChildren(...parts.map(({ kind, text }) => element(TAGS[kind], {}, text)));
    [byId("unreached").textContent, byId("unreached-box").hidden] = [unreached.trim(), !broken_off];
    pointOut(session, byId("clause"), byId("made-up"), byId("unreached"));
    Object.assign(byId("redline-box"), { hidden: false, open: true });
    if (getSelection().isCollapsed) scrollTo(0, 0);
  }

  #action(id, run) {
    byId(id).onclick = () => whileBusy(byId(id), () => this.#attempt(run));
  }

  async #attempt(run) {
    const [session, signal] = [this.#session, this.#signal];
    say(this.#problem);
    await run(session).catch((error) => {
      if ("inDoubt" in error) this.#on.started([], signal);
      if (error.status === 404) announceDeleted(session.id);
      else if (!signal.aborted) report(this.#problem, error, explainStart(error));
    });
  }

  /** A function that says `message`, for as long as this visit lasts. */
  #saying(message) {
    const signal = this.#signal;
    return () => signal.aborted || say(this.#problem, message, "wait");
  }

  #stop(session) {
    return stop(this.#api, session, this.#signal, this.#problem);
  }

  async #rework(view, session) {
    const signal = this.#signal;
    await this.#stop(session);
    if (!signal.aborted) location.hash = `#/${view}/${session.id}`;
  }

  /** The new sessions are siblings: they have this one's parent. */
  async #reseed(session, count, parent = session.parent) {
    const { id, prompt, clause_start, messages, chat_template_kwargs, masking } = session;
    const text = messages.length ? { messages, chat_template_kwargs } : { prompt, clause_start };
    // Not false: the matter of an unmasked draft may have hidden some of its words since.
    const body = { ...inherited(session), ...text, parent, mask: masking ? true : undefined };
    const [signal, read] = [this.#signal, this.#read];
    try {
      body.mask_like = id; // It keeps this one's placeholders.
      // Its parent may not share this one's releases. With no `seen`, they take back no Hide.
      if (masking && !session.matter) body.mask = { release: masking.terms.release };
      // The Hide that withdrew it may be another matter's, which does not bind a sibling.
      const withdrawn = session.error?.includes(HIDDEN_SINCE);
      if (withdrawn) body.mask ??= true;
      const now = body.mask && (await preview(this.#api, body));
      const isNewHide = ({ placeholder, text }) => placeholder.includes("Name") && !masking?.masks.some((old) => old.text === text);
      const unheeded = withdrawn && read === masking && !now.masks.some(isNewHide);
      if (unheeded) return signal.aborted || this.#showChange(now, WITHDRAWN);
      if (read && outgoing(now) !== outgoing(read)) return signal.aborted || this.#showChange(now);
      if (signal.aborted || this.#deleting === signal) return;
      await this.#await(start(this.#api, formSlot("again", id), { body, read: now, count }), signal);
      await stop(this.#api, session, signal, this.#problem); // Not before, since the start may be refused.
    } catch (error) {
      if (signal.aborted) throw error;
      if (error.code === "preview_changed") return this.#reseed(session, count, parent);
      if (error.param === "parent" && parent !== id) return this.#reseed(session, count, id); // It has been deleted.
      throw error;
    }
  }

  #showChange(masking, why = CHANGED) {
    this.#read = masking;
    showMasked(byId("would-get"), masking);
    Object.assign(byId("would-get-box"), { hidden: false, open: true }).scrollIntoView({ block: "center" });
    say(this.#problem, inDoubt(formSlot("again", this.#session.id)) ? `${why} ${UNANSWERED}` : why, "wait");
  }

  async #await(outcome, signal = this.#signal) {
    if (!signal.aborted) say(this.#problem, STARTING, "wait");
    const { sessions, remark } = await outcome;
    this.#on.started(sessions, signal, remark);
  }

  async #copy(session) {
    if (!navigator.clipboard) throw new Error("This browser allows copying only over HTTPS. Select the text instead.");
    const redline = isRevision(session) && (session.redline ?? (await this.#api.read(sessionPath(session.id, "/redline"))));
    await navigator.clipboard.writeText(redline ? wholeClause(redline) : byId("clause").textContent).catch(() => {
      throw new Error("This browser did not let the page copy. Select the text instead.");
    });
    if (redline.broken_off) say(this.#problem, "Copied the earlier clause, since the revision is not finished.", "wait");
    else say(this.#problem, "Copied to the clipboard.", "good");
  }

  async #export(session) {
    const { id } = session;
    const path = sessionPath(id, `/export.docx?tracked=${Number(isRevision(session))}`);
    const file = await this.#api.read(path, { kind: "blob" });
    const href = URL.createObjectURL(file);
    const digits = id.split("_").pop();
    element("a", { href, download: `clause-${digits.slice(0, 8)}${digits.slice(24)}.docx` }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  }

  async #delete(session) {
    const [{ id }, signal] = [session, this.#signal];
    const question = deletionQuestion(session);
    if (signal.aborted || !confirm(question)) return;
    this.#deleting = signal;
    abortStarts();
    const ask = () => this.#api.read(sessionPath(id), { method: "DELETE", kind: "text" });
    await persist(ask, ALWAYS, this.#saying(DELETING)).catch((error) => {
      if (error.status === 404) return;
      this.#deleting = null;
      throw error;
    });
    if (!signal.aborted) location.hash = "#/";
    announceDeleted(id);
  }
}

/** By how many pixels the buttons, which stay at the foot of the window, cover the end of these lines. */
const hiddenBelow = (lines) => lines.bottom + MARGIN_PX - byId("draft-footer").getBoundingClientRect().top;
