// How the browser came to this page. Whoever uses it next must not be able to repeat what she left.

const CLOCKS_MS = 500;
const WORKER = "assets/worker.js";
const { type, redirectCount } = performance.getEntriesByType("navigation")[0] ?? {};
const policy = window.trustedTypes?.createPolicy("worker", { createScriptURL: () => WORKER });

/** Whether this page had begun to load by that time, in Unix milliseconds. */
export const beganBefore = (time) => performance.timeOrigin < Number(time) + CLOCKS_MS;

/** Wait until the service worker is in place, unless this browser allows none. */
export async function startWorker() {
  try {
    const script = policy?.createScriptURL("") ?? WORKER;
    const registration = await navigator.serviceWorker.register(script, { scope: "./" });
    const worker = registration.installing ?? registration.waiting;
    while (!registration.active && worker.state !== "redundant") {
      await new Promise((resolve) => worker.addEventListener("statechange", resolve, { once: true }));
    }
  } catch (error) {
    console.warn(error);
  }
}

/** Whether a provider's return only repeats an earlier one. */
export function isRepeat({ returned_at: returnedAt }) {
  if (type === "back_forward") return true;
  // With no stamp, a reload of our own address shows by its redirects: those from another site are not counted.
  return returnedAt ? !beganBefore(returnedAt) : type === "reload" && redirectCount > 0;
}

/** Whether somebody brought a return about with Reload or the address bar. A waiting page reloads with no press. */
export const isByHand = ({ pressed, from }) => from === "none" || (type === "reload" && Boolean(pressed));
