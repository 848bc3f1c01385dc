// Signing in through the firm's own provider. It ends with an ordinary key, which lasts for the day.

import { ALWAYS, Api, persist } from "./api.js";
import { element } from "./dom.js";
import { ARRIVING_MS, isByHand, isRepeat, sinceArrival, sinceReturn, startWorker } from "./navigation.js";

const PENDING = "enbanc.signing-in";
const LAST_FIRM = "enbanc.firm";
/** One item for each key that a sign-in gave any tab, by its id. It holds the Unix time from which to revoke it. */
const ISSUED = "enbanc.sign-in/";
/**
 * When a tab's try was too slow. Some providers always are, so its next tries get longer, each for a new login.
 * It counts only while the browser has the item that it had then, which a sign-in or a sign-out in any tab removes.
 */
const WAS_SLOW = "enbanc.slow-sign-in";
const WAS_SLOW_MS = 10 * 60_000;
/**
 * A sign-in under way is good only while the browser has the mark that it began with. A sign-out removes that.
 * So does a return in any tab, since a login made for one tab would admit whoever finds the other.
 */
const MARK = "enbanc.signing-in-mark";
/** Nothing shows who brought a return about, so it must arrive while she who logged in is surely still here. */
const PRESENT_MS = 10_000;
/** The age of a login that a second try accepts. */
const SECOND_TRY_MS = 5 * 60_000;
/** How long a second try's return may take, if its page came in time and only the scripts are slow. */
const SLOW_LINK_MS = 90_000;
const TOO_SLOW = "Too much time has passed since that login. Please start again in this tab, which will now wait longer.";
const INTERRUPTED = "That sign-in was interrupted. Please start again, in a new tab if this keeps happening.";
const RETURN = "#sign-in?";
const STILL_SIGNED_IN =
  "You may still be signed in at your firm's own sign-in service. If others use this computer, sign out there too.";

const issued = () => Object.keys(localStorage).filter((name) => name.startsWith(ISSUED));
const post = (path, body) => new Api("none").read(`v1/sign-in/${path}`, { method: "POST", body });

/** Put the firms that have a provider before the form's key field. `onProblem` hears why one cannot be used. */
export async function offerSso(form, onProblem) {
  const { data: firms } = await new Api("none").read("v1/sign-in").catch(() => ({ data: [] }));
  if (!firms.length) return;
  const options = firms.map((firm) => element("option", { selected: firm === localStorage.getItem(LAST_FIRM) }, firm));
  const choice = element("select", { name: "firm" }, ...options);
  const go = element("button", { type: "button", className: "primary" }, "Continue with your firm");
  go.onclick = () => depart(choice.value, form.elements.remember.checked).catch(onProblem);
  form.querySelector("button").classList.remove("primary");
  form.elements.key
    .closest("label")
    .before(element("label", {}, "Your firm", choice), go, element("p", { className: "hint" }, "Or use a key."));
  if (localStorage.getItem(LAST_FIRM)) {
    form.querySelector("h1").after(element("p", { className: "notice", role: "status" }, STILL_SIGNED_IN));
  }
}

/** Nothing shows whether the person whom the provider remembers is still here, so it must always ask. */
async function depart(firm, remember) {
  await startWorker();
  const { url, state, verifier } = await post(encodeURIComponent(firm));
  const since = Date.now();
  const [shared, slowAt] = sessionStorage.getItem(WAS_SLOW)?.split(" ") ?? [];
  const second = shared === localStorage.getItem(WAS_SLOW) && since - slowAt < WAS_SLOW_MS;
  localStorage.setItem(LAST_FIRM, firm);
  const mark = localStorage.getItem(MARK) ?? `${crypto.getRandomValues(new Uint32Array(2))}`;
  localStorage.setItem(MARK, mark);
  const pending = { firm, state, verifier, remember, since, second, mark, hash: location.hash };
  sessionStorage.setItem(PENDING, JSON.stringify(pending));
  location.assign(`${url}&prompt=login&max_age=0`);
}

/** The refusal of a slow try. A first one opens the longer wait. */
function tooSlow(second) {
  if (second) return new Error(INTERRUPTED);
  const shared = localStorage.getItem(WAS_SLOW) ?? Date.now();
  localStorage.setItem(WAS_SLOW, shared);
  sessionStorage.setItem(WAS_SLOW, `${shared} ${Date.now()}`);
  return new Error(TOO_SLOW);
}

function endLongerWait() {
  for (const storage of [sessionStorage, localStorage]) storage.removeItem(WAS_SLOW);
}

/** If the provider has just sent her back: her `id`, `name` and `key`, and whether to `remember` it. */
export async function finishSso() {
  if (!location.hash.startsWith(RETURN)) return;
  const answer = Object.fromEntries(new URLSearchParams(location.hash.slice(RETURN.length)));
  const pending = JSON.parse(sessionStorage.getItem(PENDING));
  const mark = localStorage.getItem(MARK);
  sessionStorage.removeItem(PENDING);
  localStorage.removeItem(MARK);
  history.replaceState(null, "", location.pathname + (pending?.hash ?? ""));
  // Another state would sign her in as somebody else. Another firm would hand its code to this one's provider.
  if (!pending || answer.state !== pending.state || answer.firm !== pending.firm) {
    throw new Error("That sign-in did not start in this tab. Please start again.");
  }
  if (answer.error || !answer.code) throw new Error("Your firm did not sign you in. Try again, or ask its help desk.");
  const { firm, verifier, remember, since, second } = pending;
  const waited = sinceReturn(answer);
  const pageWasLate = waited - sinceArrival() > ARRIVING_MS;
  if (isRepeat(answer) || pageWasLate || mark !== pending.mark) throw new Error(INTERRUPTED);
  if (waited > (second ? SLOW_LINK_MS : ARRIVING_MS)) throw tooSlow(second);
  const sincePress = Math.max(0, Date.now() - since);
  const limit = second && !isByHand(answer) ? SECOND_TRY_MS : Math.min(PRESENT_MS + sinceArrival(), ARRIVING_MS);
  const body = { code: answer.code, verifier, max_age: Math.min(sincePress, limit) / 1000 };
  const user = await post(`${encodeURIComponent(firm)}/finish`, body).catch((error) => {
    throw error.code === "still_signed_in" && sincePress > limit ? tooSlow(second) : error;
  });
  endLongerWait();
  localStorage.setItem(ISSUED + user.key_id, user.expires_at);
  return { ...user, remember };
}

/** End the sign-ins of all tabs, even closed ones. `revokeEnded` tells the gateway. */
export function endSso() {
  localStorage.removeItem(MARK);
  endLongerWait();
  for (const name of issued()) localStorage.setItem(name, 0);
}

/** Revoke the keys of ended sign-ins, however long the gateway is away. What this page leaves, the next one does. */
export function revokeEnded() {
  const ended = issued().filter((name) => localStorage.getItem(name) < Date.now() / 1000);
  const revoke = async (name) => {
    const path = `v1/sign-out/${name.slice(ISSUED.length)}`;
    await persist(() => new Api("none").read(path, { method: "POST", keepalive: true }), ALWAYS);
    localStorage.removeItem(name);
  };
  return Promise.allSettled(ended.map(revoke));
}
