// How the two fields become a prompt or messages, and how a session's prompt comes apart again. The gateway tidies it.

import { LAYOUTS } from "./layouts.js"; // The gateway writes it, from domain/layouts.py.

const GAP = "\n\n";
const withoutSlots = ({ content }) => content.replace(/\{\w+\}/g, "");
const [AFTER_PRECEDENT, AFTER_REVISION] = [LAYOUTS.instruct[0], LAYOUTS.revise.at(-1)].map(withoutSlots);

const user = (content) => ({ role: "user", content: content.toWellFormed() });
const assistant = (content) => ({ role: "assistant", content: content.toWellFormed() });

/** A session's messages, without a last one of the assistant's, which the clause continues. */
const instructions = ({ messages }) => (messages.at(-1)?.role === "assistant" ? messages.slice(0, -1) : messages);

function layOut(layout, slots) {
  if (!slots.precedent) return [user(slots.words)];
  const filled = (content) => content.replace(/\{(\w+)\}/g, (_, slot) => slots[slot]).toWellFormed();
  return layout.map(({ role, content }) => ({ role, content: filled(content) }));
}

/** The text of a request in one of the form's modes. `earlier` is the session that is being edited. */
export function join(mode, precedent, words, earlier) {
  if (mode in LAYOUTS) return { messages: layOut(LAYOUTS[mode], { precedent: precedent.trim(), words: words.trim() }) };
  const lead = precedent.trim() && precedent.trimEnd().toWellFormed() + GAP;
  if (earlier?.messages.length) return { messages: [...instructions(earlier), assistant(words)] };
  // The gateway counts `clause_start` in code points, which a string's length is not.
  return { prompt: lead + words.toWellFormed(), clause_start: lead.length - (lead.match(/[\ud800-\udbff]/g)?.length ?? 0) };
}

/** The `precedent`, which `join` puts back as it was, any `instruction`, and the clause's `opening`. */
export function split(session) {
  const { prompt, clause_start } = session;
  let end = 0;
  for (let count = 0; count < clause_start; count++) end += prompt.codePointAt(end) > 0xffff ? 2 : 1;
  const [turns, opening] = [instructions(session), prompt.slice(end)];
  if (!turns.length) return { precedent: prompt.slice(0, end).trimEnd(), instruction: "", opening };
  const asked = turns.slice(-2).map(({ content }) => content).join(GAP);
  const at = turns.length === 1 ? asked.lastIndexOf(AFTER_PRECEDENT) : -1;
  if (at < 0) return { precedent: "", instruction: asked.replace(AFTER_REVISION, ""), opening };
  return { precedent: asked.slice(0, at), instruction: asked.slice(at + AFTER_PRECEDENT.length), opening };
}

export const isRevision = ({ messages }) => messages.length > 1 && messages[0].content === LAYOUTS.revise[0].content;

const turnsThinkingOff = ([name, value]) =>
  name === "reasoning_effort" ? value === "none" : ["enable_thinking", "thinking"].includes(name) && !value;

export const hadThinkingOff = (session) => Object.entries(session.chat_template_kwargs).some(turnsThinkingOff);

/** The fields of a request that turn thinking on or off. It keeps those other switches of `earlier` that can stay. */
export function thinkingFields(think, earlier) {
  const kept = Object.entries(earlier?.chat_template_kwargs ?? {}).filter((each) => think && !turnsThinkingOff(each));
  return { chat_template_kwargs: Object.fromEntries(kept), reasoning_effort: think ? null : "none" };
}

/** Whether there is anything to see. */
export const hasWords = (text) => /[^\s\p{Cc}\p{Default_Ignorable_Code_Point}\u2800]/u.test(text);

export const countWords = (text) => text.match(/\S+/g)?.length ?? 0;
