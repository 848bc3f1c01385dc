// How the two fields become a prompt or messages, and how a session's prompt comes apart again. The gateway tidies it.

import { LAYOUTS } from "./layouts.js"; // The gateway writes it, from domain/layouts.py.

const GAP = "\n\n";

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
  const lead = precedent.trim() && precedent.trimEnd() + GAP;
  if (earlier?.messages.length) return { messages: [...instructions(earlier), assistant(words)] };
  // The gateway counts `clause_start` in code points, which a string's length is not.
  return { prompt: (lead + words).toWellFormed(), clause_start: [...lead].length };
}

export function split(session) {
  const lead = [...session.prompt].slice(0, session.clause_start).join("");
  const asked = instructions(session).slice(-2).map(({ content }) => content).join(GAP);
  return { precedent: asked || lead.trimEnd(), opening: session.prompt.slice(lead.length) };
}

export const isRevision = (session) => instructions(session).some(({ role }) => role === "assistant");

/** Whether there is anything to see. */
export const hasWords = (text) => /[^\s\p{Cc}\p{Default_Ignorable_Code_Point}\u2800]/u.test(text);

export const countWords = (text) => text.match(/\S+/g)?.length ?? 0;
