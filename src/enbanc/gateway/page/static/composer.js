// The form for a new clause, for the next one of a contract, and for editing and continuing an earlier one.

import { byId, counted, element, number, say, whileBusy } from "./dom.js";
import { EXAMPLES } from "./examples.js";
import { beingRead, collect, readFile } from "./files.js";
import { announceDeleted, drop, formSlot, keep, recall } from "./kept.js";
import { Masking, maskingWarnings } from "./masking.js";
import { offerPublished } from "./precedents.js";
import { Prefill } from "./prefill.js";
import { countWords, hadThinkingOff, hasWords, isRevision, join, split, thinkingFields } from "./prompt.js";
import { explain, report } from "./refusals.js";
import { REUSED, STARTING, UNANSWERED, awaited, explainStart, inDoubt, inherited, start } from "./start.js";

const LENGTHS = [["Short", 100], ["Standard", 300], ["Long", 800], ["Very long", 2000]];
const TOKENS_A_WORD = 1.6;
const PLACEHOLDERS = {
  new: "Confidentiality. The Receiving Party shall not",
  instruct: "Draft a mutual confidentiality clause under New York law",
  revise: "Make the obligations mutual",
};
const SLOW_MS = 1500;
/** Characters. A field takes long to lay out more, so such a text is shown only when she asks. */
const FOLDED = 20_000;
const ORPHANED = "The draft that this came from has been deleted. You can still send this text, but a reload will lose it.";
const TYPED_SINCE = "What you typed after starting is not in this draft. It is still in the form: go back to see it.";
const STARTED_SINCE = "The text that you sent earlier has started as a draft, which is in your list.";
const UNREAD = "Nothing was sent yet. Read what the firms will get, and then start again.";
const UNAPPROVED = "Nothing was sent yet. Read what the firms will get, and then approve it.";
const UNREAD_AGAIN = "Read what the firms will get before you start again.";

/** The slot that is set while a form keeps text of which an earlier version has started as a draft. */
const partlySent = (slot) => `sent-${slot}`;

export class Composer {
  #api;
  #onStarted;
  #form = byId("composer");
  #fields = this.#form.elements;
  #problem = byId("composer-problem");
  #masking;
  #prefill;
  /** Whether the models follow instructions. */
  #chat;
  /** Whether they think first: off, optional or always. */
  #thinking;
  /** The address's view: new, next, edit or revise. */
  #view = "new";
  /** The session that is being edited or revised, or whose contract this has. Its `deleted` is set if it goes meanwhile. */
  #earlier = null;
  #signal = null;
  /** The signal of the visit that is waiting for a start, if one is. */
  #busy = null;

  /** `onStarted` is called with the new sessions, the signal of the visit that started them, and a remark. */
  constructor(api, me, onStarted) {
    [this.#api, this.#onStarted] = [api, onStarted];
    byId("disclosure-text").textContent = disclosure(me);
    this.#chat = Boolean(me.roster?.chat);
    this.#thinking = me.roster?.thinking ?? "off";
    this.#fields.masked.disabled = me.always_masked;
    for (const [name, words] of LENGTHS) {
      const tokens = Math.min(Math.round(words * TOKENS_A_WORD), me.limits.output_tokens);
      const label = `${name}, about ${number(tokens / TOKENS_A_WORD)} words`;
      this.#fields.max_tokens.add(new Option(label, tokens, name === "Standard"));
    }
    for (const { name, precedent, opening } of EXAMPLES) {
      const onclick = () => this.#replace({ precedent, opening });
      byId("examples").append(element("button", { type: "button", className: "chip", onclick }, name));
    }
    this.#prefill = new Prefill(api);
    this.#masking = new Masking(api, () => this.hasText && this.#text, () => this.#reviewPrefill());
    byId("approve").onclick = () => whileBusy(byId("approve"), () => this.#approve());
    byId("erase-choices").onclick = () => whileBusy(byId("erase-choices"), () => this.#masking.erase(this.#request.matter, this.#problem));
    byId("unfold").onclick = () => this.#focus("precedent");
    byId("close-contract").onclick = () => this.#replace({ precedent: "" }, "", "Take the contract out of the form?");
    offerPublished(api, (precedent) => this.#replace({ precedent }));
    byId("open-file").onclick = () => byId("file").click();
    byId("file").onchange = () => this.#readFile();
    // A Word file's remarks go with its text.
    this.#fields.precedent.onbeforeinput = ({ target: { value, selectionStart, selectionEnd } }) => {
      if (!(value.slice(0, selectionStart) + value.slice(selectionEnd)).trim()) this.#fields.remarks.value = "";
    };
    this.#fields.precedent.oninput = () => this.#fold(false);
    this.#form.oninput = () => this.#changed();
    this.#form.onsubmit = ({ submitter }) => this.#submit(Number(submitter?.value || 1));
    this.#form.onkeydown = (event) => {
      if (event.key !== "Enter") return;
      const starts = event.ctrlKey || event.metaKey;
      if (starts || event.target.matches("input, select")) event.preventDefault();
      if (starts) this.#form.requestSubmit();
    };
    byId("discard").onclick = () => this.#discard();
  }

  /** Show the form, with the clause of the session `earlier` if there is one, and any unsent changes. */
  open(view, earlier, signal) {
    [this.#view, this.#earlier, this.#signal] = [view, earlier, signal];
    this.#form.reset();
    if (this.#chat) this.#fill({ mode: "instruct" });
    if (earlier) {
      const { precedent, instruction, opening } = split(earlier);
      const clause = opening + earlier.text;
      const texts = {
        edit: { precedent: [precedent, instruction].filter(Boolean).join("\n\n"), opening: clause },
        next: { precedent, mode: instruction ? "instruct" : "new" },
        revise: { precedent: earlier.wholeClause ?? clause },
      };
      this.#fill({ ...inherited(earlier), think: !hadThinkingOff(earlier), ...texts[view] });
    }
    const fresh = JSON.stringify(this.#values);
    this.#fill(recall(this.#slot) ?? {});
    this.#fields.masked.checked ||= this.#fields.masked.disabled;
    const outcome = awaited(this.#slot)?.outcome;
    const maybeSent = outcome || inDoubt(this.#slot) || recall(partlySent(this.#slot));
    byId("unsent").hidden = Boolean(maybeSent) || JSON.stringify(this.#values) === fresh;
    this.#prefill.open(this.#slot);
    byId("starters").ariaBusy = false;
    byId("complete").hidden = view !== "edit" || earlier.finish_reason !== "stop";
    byId("modes").hidden = view !== "new" || !this.#chat;
    this.#fields.precedent.readOnly = byId("sources-of-precedent").hidden = view === "edit" && earlier.messages.length > 0;
    byId("close-contract").hidden = this.#fields.precedent.readOnly;
    byId("next-hint").hidden = view !== "next";
    this.#fold();
    byId("edit-back").href = byId("next-back").href = earlier ? `#/draft/${earlier.id}` : "#/";
    this.#sayDoubt();
    this.#form.hidden = false;
    this.#refresh();
    this.#focusEnd();
    if (outcome) {
      say(this.#problem, STARTING, "wait");
      this.#await(() => outcome, true);
    }
    this.#takeFile();
  }

  close() {
    this.#form.hidden = true;
    this.#prefill.leave();
    this.#form.reset();
    this.#fold();
    this.#masking.clear();
  }

  get hasText() {
    return !this.#form.hidden && Boolean((this.#values.precedent + this.#values.opening).trim());
  }

  /** Hear that a session was deleted. The text on screen is hers to finish, but is no longer kept. */
  orphan(id) {
    if (this.#form.hidden || this.#earlier?.id !== id) return;
    this.#earlier.deleted = true;
    say(this.#problem, ORPHANED, "wait");
    this.#masking.keepHidden(this.#earlier.masking?.terms.hide ?? []);
  }

  get #slot() {
    return formSlot(this.#view, this.#earlier?.id);
  }

  /** One of new, instruct, revise and edit. */
  get #mode() {
    if (!["new", "next"].includes(this.#view)) return this.#view;
    return this.#chat ? this.#fields.mode.value : "new";
  }

  /** Whether the models are to write out an earlier clause, from its start or from where they broke off. */
  get #revising() {
    return this.#mode === "revise" || (this.#mode === "edit" && isRevision(this.#earlier));
  }

  get #thinks() {
    return this.#thinking === "optional" ? this.#fields.think.checked : this.#thinking === "always";
  }

  /** A thought would use up the length limit, and its words would count as repetitions in the clause. */
  get #unlimited() {
    return this.#revising || (this.#thinks && this.#mode === "instruct");
  }

  get #values() {
    const ticks = ["masked", "stop_at_clause_end", "think"].map((name) => [name, this.#fields[name].checked]);
    return Object.fromEntries([...new FormData(this.#form), ...ticks]);
  }

  get #request() {
    const { precedent, opening, matter, max_tokens, temperature, frequency_penalty, stop_at_clause_end, seed } = this.#values;
    return {
      ...(this.#earlier && inherited(this.#earlier)),
      [this.#view === "next" ? "mask_like" : "parent"]: this.#earlier?.deleted ? null : this.#earlier?.id,
      ...join(this.#mode, precedent, opening, this.#earlier),
      // The earlier draft's switch may be that of another roster's template.
      ...(this.#thinking !== "off" && thinkingFields(this.#thinks, this.#earlier)),
      matter: matter.replace(/[\s\p{Cc}]+/gu, " ").trim().toWellFormed(),
      max_tokens: this.#unlimited ? null : Number(max_tokens), // The gateway fits it to the clause.
      temperature: Number(temperature),
      // A revision should repeat its clause word for word, and the answer to an instruction ends by itself.
      frequency_penalty: this.#unlimited ? 0 : Number(frequency_penalty),
      stop_at_clause_end: stop_at_clause_end && !this.#revising && this.#mode !== "instruct",
      seed: seed.trim() ? Number(seed) : null,
    };
  }

  /** As much of the request as decides what the firms get, and whether that fits. */
  get #text() {
    const { prompt, messages, chat_template_kwargs, reasoning_effort, matter, parent, mask_like, max_tokens } = this.#request;
    return { prompt, messages, chat_template_kwargs, reasoning_effort, matter, parent, mask_like, max_tokens };
  }

  #changed() {
    if (!hasWords(this.#fields.precedent.value)) this.#fields.remarks.value = "";
    if (this.#problem.dataset.tone === "error") this.#sayDoubt();
    byId("unsent").hidden = true;
    if (!this.#earlier?.deleted) keep(this.#slot, this.#values);
    this.#withdraw();
    this.#refresh();
  }

  #sayDoubt() {
    say(this.#problem, inDoubt(this.#slot) ? UNANSWERED : "", "wait");
  }

  /** Hold back what is left of a start that she has overruled. A stalled request may not have left the browser. */
  #withdraw() {
    const [run, now] = [awaited(this.#slot), this.#values];
    if (!run) return;
    const erased = ["precedent", "opening"].some((name) => !now[name].includes(run.sent[name]));
    if (erased || ["terms", "masked", "matter"].some((name) => now[name] !== run.sent[name])) run.abort();
  }

  #refresh() {
    const mode = (this.#form.dataset.mode = this.#mode);
    for (const part of this.#form.querySelectorAll("[data-when]")) part.hidden = !part.dataset.when.includes(mode);
    if (this.#unlimited) for (const part of this.#form.querySelectorAll(".unless-unlimited")) part.hidden = true;
    byId("think").hidden = this.#thinking !== "optional" || !["instruct", "revise"].includes(mode);
    this.#fields.opening.placeholder = PLACEHOLDERS[mode] ?? "";
    const file = beingRead(this.#slot);
    say(byId("file-remarks"), file ? `Reading ${file}…` : this.#fields.remarks.value, "wait");
    byId("examples").hidden ||= this.#view === "next" || !byId("folded").hidden;
    this.#masking.refresh();
    this.#reviewPrefill();
  }

  /** A long text keeps its count of words when it is unfolded, since she may have been told to cut some. */
  #fold(folded = this.#fields.precedent.value.length > FOLDED) {
    const text = this.#fields.precedent.value;
    this.#fields.precedent.hidden = folded;
    byId("folded").hidden = text.length <= FOLDED;
    byId("folded-start").hidden = byId("unfold").hidden = !folded;
    byId("folded-start").textContent = text.slice(0, 400).toWellFormed();
    byId("folded-words").textContent = counted(countWords(text), "word");
  }

  #discard() {
    drop(this.#slot);
    this.#prefill.discard();
    this.open(this.#view, this.#earlier, this.#signal);
  }

  /** What an approval depends on, beside the contract. */
  get #choices() {
    return { hidden: this.#masking.hidden, matter: this.#request.matter, words: this.#fields.opening.value.trim() };
  }

  #reviewPrefill() {
    const takesContract = ["new", "instruct"].includes(this.#mode);
    this.#prefill.review(takesContract ? this.#fields.precedent.value : "", this.#masking.outgoing, this.#choices);
  }

  /** The firms get all that the preview shows, with any words that she has typed so far, or nothing. */
  async #approve() {
    const [signal, text, { opening }] = [this.#signal, this.#text, this.#values];
    this.#masking.addTyped();
    const agreed = await this.#masking.agreed().catch((error) => error);
    if (signal.aborted) return;
    if (agreed instanceof Error) return report(this.#problem, agreed);
    if (!agreed) return this.#pointAtPreview(UNAPPROVED);
    const ownLines = (text.messages ? opening.trim() : opening).split("\n").length;
    const contract = this.#masking.outgoing.split("\n").slice(0, -ownLines).join("\n");
    this.#sayDoubt();
    this.#masking.enlarge(false);
    this.#focusEnd();
    const body = { ...text, mask: agreed.mask, preview: agreed.read?.preview };
    const refusal = this.#prefill.start(body, contract, this.#choices);
    refusal.then((error) => error?.code === "preview_changed" && !signal.aborted && this.#masking.renew());
  }

  async #readFile() {
    const [file] = byId("file").files;
    byId("file").value = "";
    if (!file) return;
    const read = readFile(this.#api, this.#slot, file);
    this.#refresh();
    await read;
    if (!this.#form.hidden) this.#takeFile();
  }

  #takeFile() {
    const file = collect(this.#slot);
    if (!file) return;
    this.#refresh();
    if (file.problem) say(this.#problem, file.problem);
    else this.#replace({ precedent: file.text }, file.remarks);
  }

  /** A menu keeps its choice if it does not offer the value. */
  #fill(values) {
    for (const [name, value] of Object.entries(values)) {
      const field = this.#fields[name];
      const offered = !field?.options || [...field.options].some((option) => option.value === `${value}`);
      if (field && offered) field[field.type === "checkbox" ? "checked" : "value"] = value;
    }
  }

  #replace(values, remarks = "", question = "Replace the text that is in the form?") {
    const typed = Object.keys(values).some((name) => {
      const { value } = this.#fields[name];
      return value.trim() && !EXAMPLES.some((example) => example[name] === value);
    });
    if (this.#form.hidden || (typed && !confirm(question))) return;
    this.#fill({ ...values, remarks });
    this.#fold();
    this.#changed();
    this.#focusEnd();
  }

  #focusEnd() {
    const { opening } = this.#fields;
    opening.focus({ preventScroll: true });
    opening.setSelectionRange(opening.value.length, opening.value.length);
    opening.scrollTop = opening.scrollHeight;
    opening.scrollIntoView({ block: "nearest" });
  }

  #refuse(field, message) {
    say(this.#problem, message);
    this.#focus(field);
  }

  #focus(field) {
    if (field === "precedent") this.#fold(false);
    this.#masking.enlarge(false);
    this.#fields[field]?.focus();
  }

  #submit(count) {
    if (this.#busy === this.#signal) say(this.#problem, STARTING, "wait");
    this.#masking.addTyped();
    if (this.#busy === this.#signal) return;
    const [slot, signal, request, form] = [this.#slot, this.#signal, this.#request, this.#values];
    const needed = request.prompt === undefined && this.#mode !== "edit" ? "an instruction" : "the clause's first words";
    if (beingRead(slot)) return this.#refuse("opening", `Nothing was sent: ${beingRead(slot)} is still being read.`);
    if (this.#mode === "revise" && !hasWords(form.precedent)) return this.#refuse("precedent", "Give the clause to revise.");
    if (!hasWords(form.opening)) return this.#refuse("opening", `Write ${needed} for the models.`);
    if (!/^\s*\d{0,16}\s*$/.test(form.seed)) return this.#refuse("seed", explain({ param: "seed" }));
    say(this.#problem);
    byId("unsent").hidden = true;
    this.#await(async () => {
      const agreed = await this.#masking.agreed();
      if (!agreed || signal.aborted) return null;
      const sent = { ...form, terms: this.#values.terms };
      return start(this.#api, slot, { body: { ...request, mask: agreed.mask }, read: agreed.read, count, sent });
    });
  }

  /** Wait for the outcome of a start. If she comes back to this form meanwhile, that visit waits for it too. */
  async #await(outcome, resumed = false) {
    const [slot, signal, source, words] = [this.#slot, this.#signal, this.#earlier?.id, this.#values];
    const slow = setTimeout(() => signal.aborted || !this.#problem.hidden || say(this.#problem, STARTING, "wait"), SLOW_MS);
    [this.#busy, byId("starters").ariaBusy] = [signal, true];
    try {
      const started = await outcome();
      if (started) this.#started(started, slot, signal, resumed);
      else if (!signal.aborted) this.#pointAtPreview(UNREAD);
    } catch (error) {
      if ("inDoubt" in error) this.#onStarted([], signal);
      if (error.code === REUSED) keep(partlySent(slot), true);
      if (["parent", "mask_like"].includes(error.param)) return announceDeleted(source);
      if (!signal.aborted) this.#explain(error, words);
    } finally {
      clearTimeout(slow);
      if (this.#busy === signal) [this.#busy, byId("starters").ariaBusy] = [null, false];
    }
  }

  #started({ sessions, remark, sent }, slot, signal, resumed) {
    const onlyOnScreen = !signal.aborted && this.#earlier?.deleted;
    const typed = onlyOnScreen ? this.#values : recall(slot);
    const typedSince = Object.entries(typed ?? {}).some(([name, value]) => value !== sent[name]);
    if (typedSince && !onlyOnScreen) keep(partlySent(slot), true);
    if (!typedSince) {
      [slot, partlySent(slot)].forEach(drop);
      this.#prefill.settle(slot);
    }
    const remarks = [remark, maskingWarnings(sessions[0].masking)];
    if (typedSince && (resumed || onlyOnScreen)) {
      if (!signal.aborted) say(this.#problem, [STARTED_SINCE, ...remarks].filter(Boolean).join(" "), "plain");
      return this.#onStarted([], signal);
    }
    this.#onStarted(sessions, signal, [typedSince && TYPED_SINCE, ...remarks].filter(Boolean).join(" "));
  }

  #explain(error, { precedent }) {
    if (error.code === "preview_changed") {
      this.#masking.renew();
      return this.#pointAtPreview(explain(error));
    }
    error.inDoubt ??= inDoubt(this.#slot);
    const advice = error.passing && !error.inDoubt ? " Your text is still here. Try again shortly." : "";
    report(this.#problem, error, explainStart(error) + advice);
    if (!error.passing) this.#focus(error.param === "prompt" && precedent ? "precedent" : error.param);
  }

  #pointAtPreview(message) {
    say(this.#problem, inDoubt(this.#slot) ? `${UNREAD_AGAIN} ${UNANSWERED}` : message, "wait");
    byId("outgoing-box").open = true;
    byId("masking").scrollIntoView({ block: "center" });
  }
}

function disclosure({ roster, retention_days: days }) {
  const firms = roster ? `all ${counted(roster.firms.length, "member firm")}` : "every member firm";
  const period = days < 1 ? counted(Math.ceil(24 * days), "hour") : counted(Math.ceil(days), "day");
  const kept = days === null ? "indefinitely, unless you delete them" : `for ${period}`;
  return (
    `Your precedent and your words are sent to the servers of ${firms}, without your name, firm or matter. ` +
    `The operator keeps prompts and drafts ${kept}. Even with names hidden, the facts can identify a client.`
  );
}
