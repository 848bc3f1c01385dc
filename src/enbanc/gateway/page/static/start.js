// Starting a session exactly once, however often the request has to be sent.

import { sleep } from "./api.js";

const SLOT = "enbanc.#starting";
const ATTEMPTS = 3;

/** The same request keeps its idempotency key until it succeeds, even across a reload. */
export async function start(api, body) {
  const request = JSON.stringify(body);
  const earlier = JSON.parse(sessionStorage.getItem(SLOT));
  const once = earlier?.request === request ? earlier.once : crypto.getRandomValues(new Uint32Array(4)).join("-");
  keep(SLOT, { request, once });
  for (let attempt = 1; ; attempt++) {
    try {
      const session = await api.read("v1/sessions", { method: "POST", body, headers: { "Idempotency-Key": once } });
      sessionStorage.removeItem(SLOT);
      return session;
    } catch (error) {
      if (error.status !== 0 || attempt === ATTEMPTS) throw error;
      await sleep(500 * attempt);
    }
  }
}

/** Save a value for this tab. One too large for the browser's quota is also too large to send. */
export function keep(slot, value) {
  try {
    sessionStorage.setItem(slot, JSON.stringify(value));
  } catch {
    sessionStorage.removeItem(slot);
  }
}

/** The settings that a later session takes over from an earlier one. */
export function inherited({ max_tokens, temperature, top_p, k, reconstruction, stop, ignore_eos, matter }) {
  return { max_tokens, temperature, top_p, k, reconstruction, stop, ignore_eos, matter };
}
