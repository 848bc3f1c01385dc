// How the two fields become one prompt, and how a session's prompt comes apart again. The gateway tidies it.

const GAP = "\n\n";

/** The gateway counts `clause_start` in code points, which a string's length is not. */
export function join(precedent, opening) {
  const lead = precedent.trim() && precedent.trimEnd() + GAP;
  return { prompt: (lead + opening).toWellFormed(), clause_start: [...lead].length };
}

export function split({ prompt, clause_start }) {
  const lead = [...prompt].slice(0, clause_start).join("");
  return { precedent: lead.trimEnd(), opening: prompt.slice(lead.length) };
}

export const countWords = (text) => text.match(/\S+/g)?.length ?? 0;
