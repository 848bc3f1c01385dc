// Loading, following and stopping a session, for any view that shows one.

import { ALWAYS, outputPath, persist, sessionPath, sleep } from "./api.js";
import { counted, listed, number, percent, say } from "./dom.js";
import { announceDeleted } from "./kept.js";
import { retrying } from "./refusals.js";
import { follow, ifStreamIsFree } from "./stream.js";

const POLL_MS = 500;
const QUEUED_POLL_MS = 3000;
const UNSTOPPED = "There is no answer yet, so it may be that the draft is still being written. Trying again…";
const RECONNECTING = "The connection was lost. That does not stop the draft, and this page will catch up by itself.";
export const READING = "The firms are reading your text.";
const NOTHING_ADDED =
  "The models added nothing: they take the clause to be complete. " +
  "To go on, choose “Edit and continue” and write the first words of the next sentence.";
const THINKING = "The models are thinking before they write.";
const ONLY_THOUGHT = "There is no clause: the models had not finished thinking. Try another seed, or start again.";
const WAITS = {
  queue: "The service is busy.",
  bulk: "Other drafts go first, since this one counts as bulk work.",
  share: "Your other drafts are using your share of the service.",
  room: "A firm has no memory free for this text yet.",
};
const NO_WAIT = { place: null, wait_reason: null, reading: null };
const ENDINGS = {
  length: ["The length limit cut this clause off. Choose “Edit and continue” to carry on from here.", "wait"],
  cancelled: ["This draft was stopped.", "plain"],
  roster_retired: ["The operator retired the models that were writing this. You can continue with the new ones."],
  failed: ["This draft could not be finished."],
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
  change(session.state === "queued" || session.reading ? {} : NO_WAIT);
  if (session.finish_reason) return;
  const running = () => change({ state: "running", waiting_for: [] });
  const on = {
    connected: running,
    resumed: running,
    queued: ({ place, wait_s, wait_reason }) => change({ place, wait_s, wait_reason, reading: null }),
    reading: (reading) => change({ reading, place: null, wait_reason: "reading" }),
    paused: ({ waiting_for }) => change({ state: "paused", waiting_for }),
    lost: () => change({ lost: true }),
    commit: ({ start, tokens, text, thought = "" }) =>
      change({ count: start + tokens.length, thought: session.thought + thought, ...NO_WAIT }, text),
  };
  const stream = () => follow(api, session.id, session.count, signal, on);
  let ending = null;
  while (!ending) ending = (await ifStreamIsFree(stream)) ?? (await poll(api, session, signal, change));
  const { text, thought = "", finish_reason, error, unknown_placeholders = [] } = ending;
  session.thought += thought;
  // Deleting a session ends its stream just as stopping it does.
  if (finish_reason === "cancelled") await persist(() => api.read(outputPath(session.id), { signal }), signal);
  change({ finish_reason, error, unknown_placeholders, waiting_for: [], ...NO_WAIT }, text);
}

/** Catch up once without a stream. Returns what the stream's `done` event would, if the session has ended. */
async function poll(api, session, signal, change) {
  await sleep(["queue", "bulk"].includes(session.wait_reason) ? QUEUED_POLL_MS : POLL_MS);
  const ask = () => api.read(outputPath(session.id), { signal });
  const now = await persist(ask, signal, () => change({ lost: true }));
  const { state, waiting_for, place, wait_s, wait_reason, reading, count, text, thought, finish_reason } = now;
  signal.throwIfAborted();
  const added = text.slice(session.text.length);
  if (finish_reason) return { ...now, text: added, thought: thought.slice(session.thought.length) };
  if (count >= session.count) change({ state, waiting_for, place, wait_s, wait_reason, reading, count, thought }, added);
  return null;
}

/** Keeps trying wherever she goes. Until `signal` aborts, `box` says that the draft may go on meanwhile. */
export async function stop(api, session, signal, box) {
  if (session.finish_reason) return;
  const tell = (message) => signal.aborted || say(box, message, "wait");
  await persist(() => api.read(outputPath(session.id, "/cancel"), { method: "POST" }), ALWAYS, () => tell(UNSTOPPED));
  tell("");
}

function roughly(seconds) {
  if (seconds < 10) return `about ${counted(seconds, "second")}`;
  if (seconds < 88) return `about ${5 * Math.round(seconds / 5)} seconds`;
  return `about ${counted(Math.max(2, Math.round(seconds / 60)), "minute")}`;
}

/** Whether the models, or the length limit, ended it before its clause began. */
export const hasOnlyThought = ({ finish_reason, thought, text }) => ["stop", "length"].includes(finish_reason) && thought && !text;

/** Explain the session's state in `box`, if it needs that. `noun` is what she takes the session for. */
export const sayState = (box, session, noun = "draft") => say(box, ...notice(session, noun));

function notice(session, noun) {
  const { lost, waiting_for, place, wait_s, wait_reason, reading, finish_reason, error, text } = session;
  if (lost) return [RECONNECTING, "wait"];
  if (waiting_for.length) {
    const why = "Every word needs every firm's model. Drafting will resume by itself.";
    return [`Paused: waiting for ${listed(waiting_for)}. ${why}`, "wait"];
  }
  if (reading) {
    const [done, left] = [reading.read / reading.total, reading.wait_s ? `, ${roughly(reading.wait_s)} left` : ""];
    return [`The firms are reading the contract: ${percent(done, 0)}${left}.`, "busy", done];
  }
  if (wait_reason === "reading") return [READING, "busy"];
  if (place) {
    const when = wait_s === null ? "" : `, and should start ${wait_s >= 10 ? `in ${roughly(wait_s)}` : "shortly"}`;
    const where = `This ${noun} is number ${number(place)} in the queue${when}.`;
    return [`${WAITS[wait_reason] ?? ""} ${where} It keeps its place if you close this page.`.trim(), "wait"];
  }
  if (hasOnlyThought(session)) return [ONLY_THOUGHT, "wait"];
  if (!finish_reason && session.thought && !text) return [THINKING, "busy"];
  if (finish_reason === "stop" && !text.trim()) return [NOTHING_ADDED, "wait"];
  const [message, tone] = ENDINGS[finish_reason] ?? [];
  const written = ["cancelled", "failed"].includes(finish_reason) && (text ? "What was written is saved." : "Nothing was written.");
  return [[message, written, error && `The reason: ${error}`].filter(Boolean).join(" "), tone];
}
