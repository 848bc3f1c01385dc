// Starting sessions exactly once, however often the request has to be sent.

import { sleep } from "./api.js";
import { STARTING, drop, keep, recall } from "./kept.js";

const ATTEMPTS = 3;
const INHERITED = [
  "max_tokens", "temperature", "top_p", "frequency_penalty", "presence_penalty", "k", "reconstruction",
  "stop", "stop_at_clause_end", "ignore_eos", "matter",
];

/**
 * Start `count` sessions that differ only in their seeds. `source` is the draft that the text comes from, if any.
 * The same request keeps its idempotency keys until all have started, even across a reload.
 */
export async function start(api, body, source, count = 1) {
  const request = JSON.stringify(body);
  const earlier = recall(STARTING);
  const once = earlier?.request === request ? earlier.once : crypto.getRandomValues(new Uint32Array(4)).join("-");
  keep(STARTING, { request, once, source });
  const sessions = [];
  for (let at = 0; at < count; at++) {
    const seed = Number.isInteger(body.seed) ? body.seed + at : null;
    sessions.push(await post(api, { ...body, seed }, `${once}-${at}`));
  }
  drop(STARTING);
  return sessions;
}

async function post(api, body, once) {
  for (let attempt = 1; ; attempt++) {
    try {
      return await api.read("v1/sessions", { method: "POST", body, headers: { "Idempotency-Key": once } });
    } catch (error) {
      if (![0, 504].includes(error.status) || attempt === ATTEMPTS) throw error;
      await sleep(500 * attempt);
    }
  }
}

/** The settings that a later session takes over from an earlier one. */
export const inherited = (session) => Object.fromEntries(INHERITED.map((name) => [name, session[name]]));
