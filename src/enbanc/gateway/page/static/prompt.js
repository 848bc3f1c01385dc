// How the two fields become a prompt or messages, and how a session's prompt comes apart again. The gateway tidies it.

const GAP = "\n\n";

const user = (content) => ({ role: "user", content: content.toWellFormed() });
const assistant = (content) => ({ role: "assistant", content: content.toWellFormed() });

/** A session's messages, without a last one of the assistant's, which the clause continues. */
const instructions = ({ messages }) => (messages.at(-1)?.role === "assistant" ? messages.slice(0, -1) : messages);

/** The text of a request in one of the form's modes. `earlier` is the session that is being edited. */
export function join(mode, precedent, words, earlier) {
  const lead = precedent.trim() && precedent.trimEnd() + GAP;
  if (mode === "instruct") {
    return { messages: [user(words.trim() + (lead && `${GAP}Follow this precedent:\n${lead.trim()}`))] };
  }
  if (mode === "revise") {
    // The gateway draws a redline against the assistant's earlier message.
    const ask = user(`${words.trim()}${GAP}Reply with the revised clause only.`);
    return { messages: [user("Give me the clause to revise."), assistant(precedent.trim()), ask] };
  }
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

export const countWords = (text) => text.match(/\S+/g)?.length ?? 0;
