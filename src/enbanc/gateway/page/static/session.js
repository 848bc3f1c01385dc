// Loading, following and stopping a session, for any view that shows one.

import { ALWAYS, persist, sessionPath, sleep } from "./api.js";
import { listed, say } from "./dom.js";
import { announceDeleted } from "./kept.js";
import { retrying } from "./refusals.js";
import { follow, ifStreamIsFree } from "./stream.js";

/** A draft that has had no word for this long may be in the queue. */
const QUIET_MS = 1500;
const POLL_MS = 500;
const UNSTOPPED = "There is no answer yet, so it may be that the draft is still being written. Trying again…";
const RECONNECTING = "The connection was lost. Drafting goes on, and this page will catch up by itself.";
const NOTHING_ADDED =
  "The models added nothing: they take the clause to be complete. " +
  "To go on, choose “Edit and continue” and write the first words of the next sentence.";
const ENDINGS = {
  length: ["The length limit cut this clause off. Choose “Edit and continue” to carry on from here.", "wait"],
  cancelled: ["This draft was stopped. What was written is saved.", "plain"],
  roster_retired: ["The operator retired the models that were writing this. You can continue with the new ones."],
  failed: ["This draft could not be finished. What was written is saved."],
};

/** The session, however long the gateway takes to come back. `box` says so meanwhile. */
export async function load(api, id, signal, box) {
  try {
    const session = await persist(() => api.read(sessionPath(id), { signal }), signal, retrying(box));
    say(box);
    return session;
  } catch (error) {
    if (error.status === 404) announceDeleted(id);
    throw error;
  }
}

/** Keep `session` up to date until it ends, and call `onChange` with the text that each change adds. */
export async function watch(api, session, signal, onChange) {
  const change = (changes, text = "") => {
    Object.assign(session, { lost: false, text: session.text + text }, changes);
    onChange(text);
  };
  change({ place: null });
  if (session.finish_reason) return;
  const running = () => change({ state: "running", waiting_for: [] });
  const ended = new AbortController();
  watchPlace(api, session, AbortSignal.any([signal, ended.signal]), change);
  const on = {
    connected: running,
    resumed: running,
    paused: ({ waiting_for }) => change({ state: "paused", waiting_for }),
    lost: () => change({ lost: true }),
    commit: ({ start, tokens, text }) => change({ count: start + tokens.length, place: null }, text),
  };
  const stream = () => follow(api, session.id, session.count, signal, on);
  let ending = null;
  try {
    while (!ending) ending = (await ifStreamIsFree(stream)) ?? (await poll(api, session, signal, change));
  } finally {
    ended.abort();
  }
  const { text, finish_reason, error, unknown_placeholders = [] } = ending;
  // Deleting a session ends its stream just as stopping it does.
  if (finish_reason === "cancelled") await persist(() => api.read(sessionPath(session.id), { signal }), signal);
  change({ finish_reason, error, unknown_placeholders, waiting_for: [], place: null }, text);
}

/** Catch up once without a stream. Returns what the stream's `done` event would, if the session has ended. */
async function poll(api, session, signal, change) {
  await sleep(POLL_MS);
  const ask = () => api.read(sessionPath(session.id), { signal });
  const now = await persist(ask, signal, () => change({ lost: true }));
  const { state, waiting_for, place, count, text, finish_reason } = now;
  signal.throwIfAborted();
  const added = text.slice(session.text.length);
  if (finish_reason) return { ...now, text: added };
  if (count >= session.count) change({ state, waiting_for, place, count }, added);
  return null;
}

/** While no words come, ask for the session's place in the queue. Any trouble is for the stream to report. */
async function watchPlace(api, session, signal, change) {
  while (!signal.aborted) {
    const { count } = session;
    try {
      await sleep(QUIET_MS);
      if (session.count !== count || session.lost || session.waiting_for.length) continue;
      const { place } = await api.read(sessionPath(session.id), { signal });
      if (!signal.aborted && session.count === count && place !== session.place) change({ place });
    } catch {
      continue;
    }
  }
}

/** Keeps trying wherever she goes. Until `signal` aborts, `box` says that the draft may go on meanwhile. */
export async function stop(api, session, signal, box) {
  if (session.finish_reason) return;
  const tell = (message) => signal.aborted || say(box, message, "wait");
  await persist(() => api.read(sessionPath(session.id, "/cancel"), { method: "POST" }), ALWAYS, () => tell(UNSTOPPED));
  tell("");
}

/** The message and tone that explain the session's state, if it needs any. */
export function notice({ lost, waiting_for, place, finish_reason, error, text }) {
  if (lost) return [RECONNECTING, "wait"];
  if (waiting_for.length) {
    const why = "Every word needs every firm's model. Drafting will resume by itself.";
    return [`Paused: waiting for ${listed(waiting_for)}. ${why}`, "wait"];
  }
  if (place) return [`The service is busy. This draft is number ${place} in the queue, and will go on by itself.`, "wait"];
  if (finish_reason === "stop" && !text.trim()) return [NOTHING_ADDED, "wait"];
  const [message, tone] = ENDINGS[finish_reason] ?? [];
  return [error ? `${message} The reason: ${error}` : message, tone];
}
