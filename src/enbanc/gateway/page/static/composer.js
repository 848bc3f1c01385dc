// The form for a new clause, and for editing and continuing an earlier one.

import { byId, counted, element, number, say } from "./dom.js";
import { EXAMPLES } from "./examples.js";
import { drop, formSlot, keep, recall } from "./kept.js";
import { join, split } from "./prompt.js";
import { inherited, start } from "./start.js";

const LENGTHS = [["Short", 100], ["Standard", 300], ["Long", 800], ["Very long", 2000]];
const TOKENS_A_WORD = 1.6;

export class Composer {
  #form = byId("composer");
  #fields = this.#form.elements;
  #earlier = null;

  constructor(api, me, onStarted) {
    byId("disclosure-text").textContent = disclosure(me);
    for (const [name, words] of LENGTHS) {
      const tokens = Math.min(Math.round(words * TOKENS_A_WORD), me.limits.output_tokens);
      const label = `${name}, about ${number(tokens / TOKENS_A_WORD)} words`;
      this.#fields.max_tokens.add(new Option(label, tokens, name === "Standard"));
    }
    for (const { name, precedent, opening } of EXAMPLES) {
      const onclick = () => this.#useExample({ precedent, opening });
      byId("examples").append(element("button", { type: "button", className: "chip", onclick }, name));
    }
    this.#form.oninput = () => this.#save();
    this.#form.onsubmit = () => this.#submit(api, onStarted);
    this.#form.onkeydown = (event) => {
      if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) this.#form.requestSubmit();
    };
  }

  /** Show the form, with the clause of the session `earlier` if there is one, and any unsent changes. */
  open(earlier = null) {
    this.#earlier = earlier;
    this.#form.reset();
    if (earlier) {
      const { precedent, opening } = split(earlier);
      this.#fill({ ...inherited(earlier), precedent, opening: opening + earlier.text });
    }
    this.#fill(recall(this.#slot) ?? {});
    this.#form.dataset.mode = earlier ? "edit" : "new";
    byId("edit-back").href = earlier ? `#/draft/${earlier.id}` : "#/";
    say(byId("composer-problem"));
    this.#form.hidden = false;
    const { opening } = this.#fields;
    opening.focus({ preventScroll: !earlier });
    opening.setSelectionRange(opening.value.length, opening.value.length);
    opening.scrollTop = opening.scrollHeight;
  }

  close() {
    this.#form.hidden = true;
    this.#form.reset();
  }

  get #slot() {
    return formSlot(this.#earlier?.id);
  }

  get #values() {
    return Object.fromEntries(new FormData(this.#form));
  }

  #save() {
    keep(this.#slot, this.#values);
  }

  /** A menu keeps its choice if it does not offer the value. */
  #fill(values) {
    for (const [name, value] of Object.entries(values)) {
      const field = this.#fields[name];
      const offered = !field?.options || [...field.options].some((option) => option.value === `${value}`);
      if (field && offered) field.value = value;
    }
  }

  #useExample(example) {
    const { precedent, opening } = this.#values;
    const stock = EXAMPLES.some((other) => other.precedent === precedent && other.opening === opening);
    if ((precedent || opening) && !stock && !confirm("Replace what you have typed with this example?")) return;
    this.#fill(example);
    this.#save();
    this.#fields.opening.focus();
  }

  async #submit(api, onStarted) {
    const [button, problem, slot] = [byId("start"), byId("composer-problem"), this.#slot];
    const { precedent, opening, matter, max_tokens, temperature, seed } = this.#values;
    if (button.disabled) return;
    if (!opening.trim()) return say(problem, "Write the clause's first few words, for the models to continue.");
    button.disabled = true;
    say(problem);
    const slow = setTimeout(() => say(problem, "Waiting for the consortium to take this draft…", "wait"), 1500);
    try {
      const session = await start(api, {
        ...(this.#earlier && { ...inherited(this.#earlier), parent: this.#earlier.id }),
        ...join(precedent, opening),
        matter: matter.trim().toWellFormed(),
        max_tokens: Number(max_tokens),
        temperature: Number(temperature),
        seed: seed ? Number(seed) : null,
      }, this.#earlier?.id);
      drop(slot);
      onStarted(session);
    } catch (error) {
      say(problem, `${error.message} Your text is still here${error.passing ? "; try again shortly" : ""}.`);
    } finally {
      clearTimeout(slow);
      button.disabled = false;
    }
  }
}

function disclosure({ roster, retention_days: days }) {
  const firms = roster ? `all ${counted(roster.firms.length, "member firm")}` : "every member firm";
  const period = days < 1 ? counted(Math.ceil(24 * days), "hour") : counted(Math.ceil(days), "day");
  const kept = days === null ? "indefinitely, unless you delete them" : `for ${period}`;
  return (
    `Your precedent and your words are sent to the servers of ${firms}, without your name, firm or matter. ` +
    `The operator keeps prompts and drafts ${kept}. Leave out anything that another firm must not receive.`
  );
}
