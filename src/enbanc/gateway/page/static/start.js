// Starting sessions at most once. Only her press sends a prompt: by the time of a retry she may have taken it back.

import { ApiError, newKey } from "./api.js";
import { drop, keep, recall, slots } from "./kept.js";
import { outgoing } from "./masking.js";
import { explain } from "./refusals.js";

export const STARTING = "Waiting for the consortium to take this draft…";
export const UNANSWERED =
  "There is no answer yet to what you sent, so it may have started as a draft, without any later change or Hide. " +
  "Look in your list, or press the button again, which cannot start it twice.";
const HAD_STARTED =
  "What you sent earlier did start, without your later changes or Hides, and is in your list. " +
  "Nothing more was sent. Press the button again if you want another draft.";
const NEXT_REFUSALS = {
  idempotency_key_reused: "The next had started earlier, without your later changes or Hides, and is in your list.",
  preview_changed: "The others were not sent, because the firms would not have got what the preview showed.",
};
export const REUSED = "idempotency_key_reused";
const MOST_SEED = Number.MAX_SAFE_INTEGER;
const INHERITED = [
  "max_tokens", "temperature", "top_p", "frequency_penalty", "presence_penalty", "k", "reconstruction",
  "stop", "stop_at_clause_end", "ignore_eos", "matter", "chat_template_kwargs",
];

/** By the place that each was made from, the starts that this page is waiting for. */
const underWay = new Map();
/** It holds only an idempotency key, which must outlast the draft that the place belongs to. */
const slotOf = (place) => `starting-${place.replace("/", "-")}`;

/** Whether a request from this place may have started a draft that she has not been shown. */
export const inDoubt = (place) => Boolean(recall(slotOf(place)));

export const anyInDoubt = () => slots().some((slot) => slot.startsWith(slotOf("")));

/** Take the next start from this place for a new one. */
const forgetStart = (place) => drop(slotOf(place));

/** The start from `place` that is under way: its `outcome`, what it `sent`, and a way to `abort` it. */
export const awaited = (place) => underWay.get(place);

/** For a deletion: any start that has no answer yet may hold the same prompt. */
export const abortStarts = () => underWay.forEach((run) => run.abort());

/**
 * Start `count` sessions that differ only in their seeds, unless a start from this `place` is still under way.
 * If they are masked, the firms get the preview that she has `read`, or nothing.
 * Resolves to the `sessions`, a `remark` if some are missing, and the caller's own `sent`.
 * A place keeps its idempotency keys until it knows what became of them, even if the body changes or the page reloads.
 */
export function start(api, place, { body, read, count, sent }) {
  if (!underWay.has(place)) {
    const aborting = new AbortController();
    const outcome = postAll(api, place, { body, read, count }, aborting.signal)
      .then((started) => ({ ...started, sent }))
      .finally(() => underWay.delete(place));
    underWay.set(place, { outcome, sent, abort: () => aborting.abort() });
  }
  return awaited(place).outcome;
}

/** Why there is no draft to show. */
export function explainStart(error) {
  if (error.code === REUSED) return HAD_STARTED;
  if (!error.inDoubt) return explain(error);
  return error.unsure ? UNANSWERED : `${explain(error)} ${UNANSWERED}`;
}

async function postAll(api, place, { body, read, count }, signal) {
  const repeated = inDoubt(place);
  const once = recall(slotOf(place)) ?? newKey();
  keep(slotOf(place), once);
  const sessions = [];
  let remark = "";
  try {
    for (let at = 0; at < count; at++) {
      const headers = { "Idempotency-Key": `${once}-${at}` };
      const asked = { ...body, seed: nthSeed(body.seed, at), preview: read?.preview };
      const session = await api.read("v1/sessions", { method: "POST", body: asked, headers, signal });
      // The gateway replays an equal body, whatever its matter has hidden since.
      const stale = repeated && read && outgoing(session.masking) !== outgoing(read);
      if (stale) throw new ApiError(422, { message: HAD_STARTED, code: REUSED });
      sessions.push(session);
    }
  } catch (error) {
    // Once an answer is lost, only finding its session settles it: the request may still be on its way.
    error.inDoubt = error.unsure || (repeated && error.code !== REUSED);
    if (!error.inDoubt) forgetStart(place);
    if (error.inDoubt || !sessions.length) throw error;
    remark = `Only ${sessions.length} of the ${count} are here. ${NEXT_REFUSALS[error.code] ?? explainStart(error)}`;
  }
  forgetStart(place);
  return { sessions, remark };
}

/** After the largest seed comes 0. */
function nthSeed(seed, at) {
  if (!Number.isInteger(seed)) return null;
  return at && seed > MOST_SEED - at ? seed - MOST_SEED + at - 1 : seed + at;
}

/** The settings that a later session takes over from an earlier one. */
export const inherited = (session) => Object.fromEntries(INHERITED.map((name) => [name, session[name]]));

addEventListener("draft-deleted", abortStarts);
