// Refusals in a lawyer's words: what went wrong, and what to do about it.

import { sleep } from "./api.js";
import { counted, say } from "./dom.js";

const PROBE_MS = 2000;
/** The room to leave after a contract for an instruction or an opening. */
const OWN_WORDS = 200;
const BUSY = "The service is busy. Try again in a minute.";
const UNAVAILABLE = "The service is unavailable for the moment.";

/** By the gateway's code, then by the field at fault, then by status. */
const WORDING = {
  context_length_exceeded({ message, param }, wordsToCome) {
    const excess = Number(message.match(/cut about ([\d,]+) words/)?.[1].replaceAll(",", ""));
    const amount = excess ? `about ${counted(excess + (wordsToCome ? OWN_WORDS : 0), "word")}` : "some";
    if (param !== "max_tokens") return `The text is too long for the models. Cut ${amount} of it.`;
    return `The text leaves no room for a draft of this length. Choose a shorter limit, or cut ${amount} of the text.`;
  },
  body_too_large: "The text is far too long for the models. Keep only the clauses that matter.",
  over_fair_share: "Many of your drafts are being written. Stop one, or try again in a minute.",
  firm_unavailable: ({ message }) => message,
  masking_unavailable: "Names cannot be found at the moment, so nothing was sent. If this lasts, tell the operator.",
  masking_not_ready: "The server is getting ready to find names, so nothing was sent. Try again in a minute.",
  preview_changed:
    "Nothing was sent, because what the firms would get has changed. Read the new preview, and then start again.",
  unreadable_document: ({ message }) => message,
  precedent_not_found: "The operator has just withdrawn that precedent.",
  session_not_found: "You have no such draft. It may have been deleted.",
  max_tokens: "The text leaves no room for a draft of this length. Choose a shorter limit, or cut the precedent.",
  seed: "The seed must be a whole number of up to 9007199254740991. Leave it blank for a random one.",
  matter: "The matter must be one line of up to 200 characters.",
  mask: "There is too much to hide. Take a choice back, shorten the text, or start a matter with fewer terms of your own.",
  prompt: "The models cannot read one of the characters in the text.",
  messages: "The models that now serve cannot take this instruction. Reload the page, or write opening words.",
  0: "The server could not be reached.",
  401: "Your key no longer works.",
  429: BUSY,
  500: "Something went wrong on the server. If it happens again, tell the operator.",
  502: UNAVAILABLE,
  503: UNAVAILABLE,
  504: UNAVAILABLE,
};

/** `wordsToCome` says that she has yet to add her own words to the text. */
export function explain(error, wordsToCome = false) {
  if (error instanceof DOMException) return error.message; // Its code is the browser's.
  const wording = WORDING[error.code] ?? WORDING[error.param] ?? WORDING[error.status] ?? error.message;
  return typeof wording === "function" ? wording(error, wordsToCome) : wording;
}

/** Say what went wrong. If an outage was why, say so too when it is over. */
export async function report(box, error, message = explain(error)) {
  say(box, message);
  if (error.inDoubt) return;
  if (![0, 502, 503, 504].includes(error.status) || error.code.startsWith("masking")) return;
  const said = box.firstChild;
  while (box.firstChild === said) {
    await sleep(PROBE_MS);
    const options = { signal: AbortSignal.timeout(PROBE_MS) };
    const answer = await fetch(error.status === 503 ? "ready" : "health", options).catch(() => null);
    if (answer?.ok && box.firstChild === said) say(box, "The server answers again, so you can try again now.", "wait");
  }
}

/** What `persist` calls while it waits. */
export const retrying = (box) => (error) => say(box, `${explain(error)} Trying again…`, "wait");
