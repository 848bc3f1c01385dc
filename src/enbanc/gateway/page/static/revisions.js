// A revision's changes, and the clause that comes of them.

import { persist, sessionPath } from "./api.js";

export const loadRedline = (api, { id }, signal) => persist(() => api.read(sessionPath(id, "/redline"), { signal }), signal);

/** With every change accepted, as its Word file has it. One that broke off is the earlier clause. */
export function wholeClause({ parts, unreached, unplaced }) {
  const placed = unplaced ? parts.slice(0, -1) : parts;
  return placed.map(({ kind, text }) => (kind === "deleted" ? "" : text)).join("") + unreached;
}
