// What to call a session's state.

const LABELS = {
  queued: ["Queued", "wait"],
  reading: ["Reading", "busy"],
  running: ["Writing", "busy"],
  paused: ["Paused", "wait"],
  stop: ["Complete", "good"],
  length: ["Cut off", "plain"],
  cancelled: ["Stopped", "plain"],
  roster_retired: ["Ended", "error"],
  failed: ["Failed", "error"],
};

/** Whether the firms are at its prompt. A short one has no `reading`, and only heads the queue. */
export const isBeingRead = ({ reading, place, wait_s, count }) => Boolean(reading) || (place === 1 && wait_s === null && !count);

/** Show the session's state in `badge`, and return the badge. */
export function markState(badge, session) {
  const { state, place, finish_reason } = session;
  const unpaused = isBeingRead(session) ? "reading" : place ? "queued" : state;
  [badge.textContent, badge.dataset.tone] = LABELS[finish_reason ?? (state === "paused" ? state : unpaused)];
  return badge;
}
