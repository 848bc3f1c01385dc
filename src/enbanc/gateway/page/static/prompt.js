// How the two fields become one prompt, and how a session's prompt comes apart again.

const LINE_END = /\r\n|[\r\n\v\f\x85\u2028\u2029]/;
const GAP = "\n\n";

/** Make line ends and accents uniform, and drop trailing spaces and the blank lines at both ends. */
export function tidy(text) {
  const plain = text.toWellFormed().replaceAll("\ufeff", "").normalize("NFC");
  const lines = plain.split(LINE_END).map((line) => line.trimEnd());
  return lines.slice(lines.findIndex(Boolean), lines.findLastIndex(Boolean) + 1).join("\n");
}

/** The gateway counts `clause_start` in code points, which a string's length is not. */
export function join(precedent, opening) {
  const lead = tidy(precedent) && tidy(precedent) + GAP;
  return { prompt: lead + tidy(opening), clause_start: [...lead].length };
}

export function split({ prompt, clause_start }) {
  const lead = [...prompt].slice(0, clause_start).join("");
  return { precedent: lead.trimEnd(), opening: prompt.slice(lead.length) };
}

export const countWords = (text) => text.match(/\S+/g)?.length ?? 0;
