// Showing a whole contract. It is cut into blocks, of which the browser lays out only those in sight.

import { element } from "./dom.js";

/** To the end of a line, or in a text without lines, of a sentence. No placeholder holds either. */
const BLOCK = /[^]{1,3000}(?:[^\n]{0,9000}\n|[^]*?(?:\. |\n|$))/g;
const PLACEHOLDER = /(\[[^[\]]*\])/;
/** What each block was made from. */
const sources = new WeakMap();

/**
 * Show `text` in `box`, with the placeholders of `masks` marked. Blocks that are as they were stay.
 * Returns the placeholders that it `has`, and whether `onlyTheEnd` of a long text changed.
 */
export function showText(box, text, masks = []) {
  const real = new Map(masks.map((mask) => [mask.placeholder, mask.text]));
  const [pieces, has] = [text.match(BLOCK) ?? [], new Set()];
  let firstChange = null;
  pieces.forEach((piece, at) => {
    const parts = piece.split(PLACEHOLDER);
    const marks = parts.filter((part) => real.has(part));
    marks.forEach((mark) => has.add(mark));
    const [old, source] = [box.children[at], [piece, ...marks.map((mark) => real.get(mark))].join("\0")];
    if (sources.get(old) === source) return;
    const block = element("span", { className: at ? "block later" : "block" });
    for (const part of parts) block.append(real.has(part) ? element("mark", { title: real.get(part) }, part) : part);
    sources.set(block, source);
    if (old) old.replaceWith(block);
    else box.append(block);
    firstChange ??= at;
  });
  while (box.children.length > pieces.length) box.lastChild.remove();
  return { has, onlyTheEnd: firstChange > 0 && firstChange >= pieces.length - 2 };
}
