// Word files as precedents. Each belongs to the form that it was opened in, wherever she is once it has been read.

import { lost, persist } from "./api.js";
import { drop, keep, recall } from "./kept.js";
import { explain } from "./refusals.js";

const MOST_BYTES = 10 << 20;
const PATIENCE_MS = 20_000;
const slotOf = (form) => `file-${form}`;
/** By form, the file that is being read. */
const reading = new Map();

export const beingRead = (form) => reading.get(form)?.name;

/** Read `file` for `form`, in place of any earlier one. `collect` gives the result. */
export async function readFile(api, form, file) {
  reading.set(form, file);
  keep(slotOf(form), { problem: `The page was reloaded before ${file.name} had been read. Open the file again.` });
  const result = await textOf(api, file).catch((error) => ({ problem: `${file.name} was not read. ${explain(error)}` }));
  if (reading.get(form) !== file) return;
  reading.delete(form);
  keep(slotOf(form), result);
}

/** Once, the `text` and `remarks` of the file that was read for `form`, or its `problem`. */
export function collect(form) {
  if (reading.has(form)) return null;
  const result = recall(slotOf(form));
  drop(slotOf(form));
  return result;
}

async function textOf(api, file) {
  if (file.size > MOST_BYTES) throw new Error("The file is over 10 MB. Copy the clauses that matter from it.");
  const ask = () => api.read("v1/documents/text", { method: "POST", body: file });
  const { text, remarks } = await persist(ask, AbortSignal.timeout(PATIENCE_MS)).catch((error) => {
    throw error.name === "TimeoutError" ? lost() : error;
  });
  return { text, remarks: remarks.length ? `Check the text against ${file.name}. ${remarks.join(" ")}` : "" };
}
