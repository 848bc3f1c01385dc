// Pointing out the placeholders that the models made up or spelt too loosely. No name was put back for them.

import { listed, say } from "./dom.js";

/** A highlight leaves the text's nodes, and so her selection, alone. Older browsers have only the notice. */
const highlight = globalThis.Highlight ? new Highlight() : new Set();
CSS.highlights?.set("made-up", highlight);

/** Name them in `box`, and mark them in the element that shows the session's `clause`, or its unrevised `rest`. */
export function pointOut(session, clause, box, rest = null) {
  const { carried_placeholders, unknown_placeholders, redline } = session;
  const unknown = [...new Set([...carried_placeholders, ...unknown_placeholders, ...(redline?.unknown_placeholders ?? [])])];
  const message = `No name or detail could be put back for ${listed(unknown)}. Replace ${unknown.length > 1 ? "them" : "it"} before use.`;
  say(box, unknown.length ? message : "", "wait");
  for (const part of [clause, rest].filter(Boolean)) mark(part, unknown);
}

function mark(clause, unknown) {
  for (const range of highlight) {
    if (clause.contains(range.startContainer) || !range.startContainer.isConnected) highlight.delete(range);
  }
  const texts = document.createNodeIterator(clause, NodeFilter.SHOW_TEXT);
  for (let text; (text = texts.nextNode()); ) {
    for (const placeholder of unknown) {
      for (let at = -1; (at = text.data.indexOf(placeholder, at + 1)) >= 0; ) {
        const [startOffset, endOffset] = [at, at + placeholder.length];
        highlight.add(new StaticRange({ startContainer: text, startOffset, endContainer: text, endOffset }));
      }
    }
  }
}
