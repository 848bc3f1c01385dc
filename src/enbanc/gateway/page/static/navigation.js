// How the browser came to this page. Whoever uses it next must not be able to repeat what she left.

import { sleep } from "./api.js";

/** A sign-in that takes longer than this to arrive may find that she has gone. */
export const ARRIVING_MS = 30_000;
const CLOCKS_MS = 500;
const INSTALLING_MS = 20_000;
const WORKER = "assets/worker.js";
const { type, redirectCount, responseStart = 0 } = performance.getEntriesByType("navigation")[0] ?? {};
const policy = window.trustedTypes?.createPolicy("worker", { createScriptURL: () => WORKER });

/** Firefox's `timeOrigin` misses every step that the clock has made since the tab's process started. */
const began = Date.now() - performance.now();

/** Whether this page had begun to load by that time, in Unix milliseconds. One in the future tells nothing. */
export const beganBefore = (time) => began < Number(time) + CLOCKS_MS && Number(time) < Date.now() + CLOCKS_MS;

/** The time since this page came. Its `timeOrigin` is earlier by any wait, and in Firefox by an error page's stay. */
export const sinceArrival = () => performance.now() - responseStart;

/** Wait until the service worker is in place, unless this browser allows none or takes too long. */
export const startWorker = () => Promise.race([install(), sleep(INSTALLING_MS)]);

async function install() {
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

/** How long a provider's return has waited for the gateway. With no stamp, nothing tells. */
export const sinceReturn = ({ returned_at: returnedAt }) => (returnedAt ? Date.now() - returnedAt : 0);

/** Whether somebody brought a return about with Reload or the address bar. A waiting page reloads with no press. */
export const isByHand = ({ pressed, from }) => from === "none" || (type === "reload" && Boolean(pressed));
