// Pointing out the placeholders that the models made up. They stand for nothing, so no name was put back.

import { listed, say } from "./dom.js";

/** A highlight leaves the text's one node, and so her selection, alone. Older browsers have only the notice. */
const highlight = globalThis.Highlight ? new Highlight() : new Set();
CSS.highlights?.set("made-up", highlight);

/** Name them in `box`, and mark them in the node that holds the session's `text`. */
export function pointOut({ unknown_placeholders: unknown }, text, box) {
  const rest = unknown.length > 1 ? "They stand for nothing, so replace them" : "It stands for nothing, so replace it";
  const message = `The models made up ${listed(unknown)}. ${rest} before use.`;
  say(box, unknown.length ? message : "", "wait");
  for (const range of highlight) if (range.startContainer === text || !range.startContainer.isConnected) highlight.delete(range);
  for (const placeholder of unknown) {
    for (let at = -1; (at = text.data.indexOf(placeholder, at + 1)) >= 0; ) {
      const [startOffset, endOffset] = [at, at + placeholder.length];
      highlight.add(new StaticRange({ startContainer: text, startOffset, endContainer: text, endOffset }));
    }
  }
}
