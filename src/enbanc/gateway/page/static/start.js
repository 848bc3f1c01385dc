// Starting sessions exactly once, however often the request has to be sent.

import { ALWAYS, persist } from "./api.js";
import { drop, keep, recall } from "./kept.js";
import { explain } from "./refusals.js";

export const STARTING = "Waiting for the consortium to take this draft…";
export const UNANSWERED = "There is no answer yet, so the draft may have started. Asking again, which cannot start it twice…";
const UNKNOWN = "The draft may have started all the same, so look in your list. Sending the same again cannot start it twice.";
const MOST_SEED = Number.MAX_SAFE_INTEGER;
const INHERITED = [
  "max_tokens", "temperature", "top_p", "frequency_penalty", "presence_penalty", "k", "reconstruction",
  "stop", "stop_at_clause_end", "ignore_eos", "matter",
];

/** By the place that each was made from, the starts that this page is waiting for. */
const underWay = new Map();
const slotOf = (place) => `starting-${place}`;

/** Whether a request from this place may have started a draft that she has not been shown. */
export const inDoubt = (place) => Boolean(recall(slotOf(place)));

/**
 * Start `count` sessions that differ only in their seeds, unless a start from this `place` is still under way.
 * Resolves to the `sessions`, a `remark` if some were refused, and the caller's own `sent`.
 * `onUnsure` hears of each lost answer. The same request keeps its idempotency keys, even across a reload.
 */
export function start(api, place, { body, count, sent }, onUnsure) {
  if (!underWay.has(place)) {
    const earlier = recall(slotOf(place));
    const same = JSON.stringify(earlier?.body) === JSON.stringify(body);
    const once = same ? earlier.once : crypto.getRandomValues(new Uint32Array(4)).join("-");
    launch(api, place, { body, count, sent, once }, same);
  }
  return resume(api, place, onUnsure);
}

/** The outcome of the start that was last made from `place`, even before a reload, or null if none is awaited. */
export function resume(api, place, onUnsure) {
  const earlier = recall(slotOf(place));
  if (!underWay.has(place) && earlier && !earlier.givenUp) launch(api, place, earlier, true);
  const run = underWay.get(place);
  return run ? Object.assign(run, { onUnsure }).outcome : null;
}

/** Why there is no draft to show. */
export const explainStart = (error, words) => [explain(error, words), error.inDoubt && UNKNOWN].filter(Boolean).join(" ");

function launch(api, place, request, repeated) {
  const run = { onUnsure() {} };
  keep(slotOf(place), request);
  underWay.set(place, run);
  run.outcome = postAll(api, request, repeated, () => run.onUnsure())
    .then(({ sessions, error }) => {
      if (error?.inDoubt && !sessions.length) keep(slotOf(place), { ...request, givenUp: true });
      else drop(slotOf(place));
      if (!sessions.length) throw error;
      const remark = error ? `Only ${sessions.length} of the ${request.count} are here. ${explainStart(error)}` : "";
      return { sessions, remark, sent: request.sent };
    })
    .finally(() => underWay.delete(place));
}

async function postAll(api, { body, count, once }, repeated, onUnsure) {
  const sessions = [];
  try {
    for (let at = 0; at < count; at++) {
      sessions.push(await post(api, { ...body, seed: nthSeed(body.seed, at) }, `${once}-${at}`, repeated, onUnsure));
    }
  } catch (error) {
    return { sessions, error };
  }
  return { sessions };
}

/** After the largest seed comes 0. */
function nthSeed(seed, at) {
  if (!Number.isInteger(seed)) return null;
  return at && seed > MOST_SEED - at ? seed - MOST_SEED + at - 1 : seed + at;
}

/** Once an answer is lost, only a refusal that follows the gateway's look for this key shows that nothing started. */
async function post(api, body, once, doubt, onUnsure) {
  async function attempt() {
    try {
      return await api.read("v1/sessions", { method: "POST", body, headers: { "Idempotency-Key": once } });
    } catch (error) {
      const looked = [400, 409].includes(error.status) || /^(firm|masking)_/.test(error.code);
      error.inDoubt = doubt = error.unsure || (doubt && !looked);
      if (doubt) throw error;
      return error;
    }
  }
  const answer = await persist(attempt, ALWAYS, onUnsure);
  if (answer instanceof Error) throw answer;
  return answer;
}

/** The settings that a later session takes over from an earlier one. */
export const inherited = (session) => Object.fromEntries(INHERITED.map((name) => [name, session[name]]));
