// Requests to the gateway. Paths are relative, so that a proxy may serve it under a prefix.

const PASSING = [0, 408, 429, 502, 503, 504];
const UNSURE = [0, 408, 500, 502, 504];
export const TIMEOUT_MS = 45_000;

/** A refusal. Its status is 0 if there was no answer at all. If it is `unsure`, the request may have taken effect. */
export class ApiError extends Error {
  constructor(status, { message, code = "", param = null }) {
    super(`${message[0].toUpperCase()}${message.slice(1).replace(/\.$/, "")}.`);
    Object.assign(this, { status, code, param, passing: PASSING.includes(status), unsure: UNSURE.includes(status) });
  }
}

export const lost = () => new ApiError(0, { message: "the server cannot be reached" });

/** The signal of work that goes on wherever she goes. */
export const ALWAYS = new AbortController().signal;

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Run `attempt` until it succeeds, is refused for good or is aborted. `onRetry` hears why it waits. */
export async function persist(attempt, signal, onRetry = () => {}) {
  for (let delay = 200; ; delay = Math.min(2 * delay, 3000)) {
    try {
      return await attempt();
    } catch (error) {
      signal.throwIfAborted();
      if (!error.passing) throw error;
      onRetry(error);
    }
    await sleep(delay * (1 + Math.random() / 3));
  }
}

export class Api {
  #key;
  #onRevoked;
  #closing = new AbortController();

  constructor(key, onRevoked = () => {}) {
    this.#key = key;
    this.#onRevoked = onRevoked;
  }

  /** Send nothing more with this key. Whatever waits for an answer waits for good, and so cannot try again. */
  close() {
    this.#closing.abort();
  }

  /** The response, as soon as its headers have come. A listener to `key-refused` can forestall `onRevoked`. */
  async open(path, { method = "GET", body, headers, signal, keepalive } = {}) {
    let response;
    try {
      response = await fetch(path, {
        method,
        signal: AbortSignal.any([this.#closing.signal, signal].filter(Boolean)),
        keepalive,
        body: body instanceof Blob ? body : body && JSON.stringify(body),
        headers: { Authorization: `Bearer ${this.#key}`, "Content-Type": "application/json", ...headers },
      });
    } catch {
      if (this.#closing.signal.aborted) await new Promise(() => {});
      throw lost();
    }
    if (response.ok) return response;
    if (response.status === 401 && dispatchEvent(new Event("key-refused", { cancelable: true }))) this.#onRevoked();
    const refusal = await response.json().catch(() => null);
    throw new ApiError(response.status, refusal?.error ?? { message: `the server answered ${response.status}` });
  }

  /** The whole body, read as `kind`: "json", "blob" or "text". */
  async read(path, { kind = "json", signal, ...options } = {}) {
    const signals = [AbortSignal.timeout(TIMEOUT_MS), signal].filter(Boolean);
    const response = await this.open(path, { ...options, signal: AbortSignal.any(signals) });
    return response[kind]().catch(() => Promise.reject(lost()));
  }
}

export const sessionPath = (id, rest = "") => `v1/sessions/${encodeURIComponent(id)}${rest}`;

/** The same, for an answer without the session's prompt, which may be a whole contract. */
export const outputPath = (id, rest = "") => sessionPath(id, `${rest}?prompt=0`);

/** For the header Idempotency-Key. */
export const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");
