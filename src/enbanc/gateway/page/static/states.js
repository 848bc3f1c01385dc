// What to call a session's state.

const LABELS = {
  queued: ["Queued", "wait"],
  running: ["Writing", "busy"],
  paused: ["Paused", "wait"],
  stop: ["Complete", "good"],
  length: ["Cut off", "plain"],
  cancelled: ["Stopped", "plain"],
  roster_retired: ["Ended", "error"],
  failed: ["Failed", "error"],
};

/** Show the session's state in `badge`, and return the badge. */
export function markState(badge, { state, place, finish_reason }) {
  [badge.textContent, badge.dataset.tone] = LABELS[finish_reason ?? (place && state === "running" ? "queued" : state)];
  return badge;
}
