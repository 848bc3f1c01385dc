// A session's events, resumed after any cut. EventSource cannot send a key, so this reads the stream itself.

import { ApiError, TIMEOUT_MS, lost, persist, sessionPath } from "./api.js";

const EVENTS = "text/event-stream";

/** A stream asks for a heartbeat each second. The silence that it bears doubles, in case the gateway is only slow. */
const FIRST_SILENCE_MS = 3000;
const LONGEST_SILENCE_MS = 15_000;

/** Over HTTP/1.1 a browser has six connections to a site for all its tabs, and every other request needs one. */
const MOST_STREAMS = 3;

/** The result of `stream`, or null if this browser has its fill of streams. Without HTTPS it cannot count them. */
export async function ifStreamIsFree(stream) {
  for (let at = 0; navigator.locks && at < MOST_STREAMS; at++) {
    const result = await navigator.locks.request(`enbanc.stream-${at}`, { ifAvailable: true }, (lock) => lock && stream());
    if (result) return result;
  }
  return null;
}

/**
 * Call `on.commit`, `on.queued`, `on.reading`, `on.paused` and `on.resumed` from output token `after` on,
 * and return the `done` event. `on.lost` and `on.connected` tell of the connection.
 */
export function follow(api, id, after, signal, on) {
  async function attempt(silence, heard) {
    const path = sessionPath(id, `/stream?after=${after}&queued=1&reading=1&heartbeat_s=1`);
    const response = await api.open(path, { signal: AbortSignal.any([signal, silence]) });
    on.connected();
    for await (const { name, data } of events(response, heard)) {
      signal.throwIfAborted();
      if (name === "done") return data;
      if (name === "commit") {
        if (data.start !== after) break;
        after += data.tokens.length;
      }
      on[name]?.(data);
    }
    throw lost();
  }
  let silenceMs = FIRST_SILENCE_MS;
  const patiently = (silence, heard) =>
    attempt(silence, heard).finally(() => {
      if (silence.aborted) silenceMs = Math.min(2 * silenceMs, LONGEST_SILENCE_MS);
    });
  return persist(() => unlessSilent(silenceMs, patiently), signal, on.lost);
}

/** The answer to a POST. One that takes long comes as the last of a stream, after events for `onProgress`. */
export function postSlowly(api, path, body, signal, onProgress) {
  return unlessSilent(TIMEOUT_MS, async (silence, heard) => {
    const headers = { Accept: EVENTS };
    const response = await api.open(path, { method: "POST", body, headers, signal: AbortSignal.any([signal, silence]) });
    if (!response.headers.get("Content-Type")?.startsWith(EVENTS)) return response.json().catch(() => Promise.reject(lost()));
    for await (const { name, data } of events(response, heard)) {
      signal.throwIfAborted();
      if (name === "error") throw new ApiError(data.error.type === "invalid_request_error" ? 400 : 503, data.error);
      if (name !== "progress") return data;
      onProgress(data);
    }
    throw lost();
  });
}

/** `work` gets a signal that aborts after `ms`, and a function that starts that wait anew. */
async function unlessSilent(ms, work) {
  const silence = new AbortController();
  let timer;
  const heard = () => {
    clearTimeout(timer);
    timer = setTimeout(() => silence.abort(), ms);
  };
  heard();
  try {
    return await work(silence.signal, heard);
  } finally {
    clearTimeout(timer);
    silence.abort();
  }
}

async function* events(response, heard) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let unfinished = "";
  for (;;) {
    const { value, done } = await reader.read().catch(() => ({ done: true }));
    if (done) return;
    heard();
    const blocks = (unfinished + value).split("\n\n");
    unfinished = blocks.pop();
    for (const block of blocks) {
      const lines = block.split("\n");
      const field = (name) => lines.find((line) => line.startsWith(`${name}: `))?.slice(name.length + 2);
      if (field("event")) yield { name: field("event"), data: JSON.parse(field("data")) };
    }
  }
}
