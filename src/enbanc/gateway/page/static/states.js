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

/** Show the session's state in `badge`, and return the badge. */
export function markState(badge, session) {
  const { state, wait_reason, finish_reason } = session;
  const unpaused = wait_reason === "reading" ? "reading" : wait_reason && wait_reason !== "firm" ? "queued" : state;
  [badge.textContent, badge.dataset.tone] = LABELS[finish_reason ?? (state === "paused" ? state : unpaused)];
  return badge;
}
