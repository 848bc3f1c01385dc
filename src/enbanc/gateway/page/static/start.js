// Starting a session exactly once, however often the request has to be sent.

import { sleep } from "./api.js";
import { STARTING, drop, keep, recall } from "./kept.js";

const ATTEMPTS = 3;

/**
 * The same request keeps its idempotency key until it succeeds, even across a reload.
 * `source` is the id of the draft that its text comes from, if any.
 */
export async function start(api, body, source) {
  const request = JSON.stringify(body);
  const earlier = recall(STARTING);
  const once = earlier?.request === request ? earlier.once : crypto.getRandomValues(new Uint32Array(4)).join("-");
  keep(STARTING, { request, once, source });
  for (let attempt = 1; ; attempt++) {
    try {
      const session = await api.read("v1/sessions", { method: "POST", body, headers: { "Idempotency-Key": once } });
      drop(STARTING);
      return session;
    } catch (error) {
      if (error.status !== 0 || attempt === ATTEMPTS) throw error;
      await sleep(500 * attempt);
    }
  }
}

/** The settings that a later session takes over from an earlier one. */
export function inherited({ max_tokens, temperature, top_p, k, reconstruction, stop, ignore_eos, matter }) {
  return { max_tokens, temperature, top_p, k, reconstruction, stop, ignore_eos, matter };
}
