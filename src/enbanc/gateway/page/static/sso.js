// Signing in through the firm's own provider. It ends with an ordinary key, which lasts for the day.

import { ALWAYS, Api, persist } from "./api.js";
import { element } from "./dom.js";
import { isByHand, isRepeat, startWorker } from "./navigation.js";

const PENDING = "enbanc.signing-in";
const LAST_FIRM = "enbanc.firm";
/** One item for each key that a sign-in gave any tab, by its id. It holds the Unix time from which to revoke it. */
const ISSUED = "enbanc.sign-in/";
/** In a tab, when the try began that a provider answered with an old login. She is told to log in there first. */
const REFUSED_AT = "enbanc.refused-at";
/**
 * A sign-in under way is good only while the browser has the mark that it began with. A sign-out removes that.
 * So does a return in any tab, since a login made for one tab would admit whoever finds the other.
 */
const MARK = "enbanc.signing-in-mark";
/** After this long, a login is no longer taken for hers. */
const LOGGING_IN_MS = 5 * 60_000;
/** The same after a reload by hand. A provider's form that reloads itself when she submits it looks like one. */
const BY_HAND_MS = 10_000;
const INTERRUPTED = "That sign-in was interrupted. Please start again.";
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
  const refused = Number(sessionStorage.getItem(REFUSED_AT));
  const since = Date.now() - refused < LOGGING_IN_MS ? refused : Date.now();
  await startWorker();
  const { url, state, verifier } = await post(encodeURIComponent(firm));
  sessionStorage.removeItem(REFUSED_AT);
  localStorage.setItem(LAST_FIRM, firm);
  const mark = localStorage.getItem(MARK) ?? `${crypto.getRandomValues(new Uint32Array(2))}`;
  localStorage.setItem(MARK, mark);
  sessionStorage.setItem(PENDING, JSON.stringify({ firm, state, verifier, remember, since, mark, hash: location.hash }));
  location.assign(`${url}&prompt=login&max_age=0`);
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
  const { firm, verifier, remember, since } = pending;
  if (isRepeat(answer) || mark !== pending.mark) throw new Error(INTERRUPTED);
  const allowed = Math.min(Math.max(0, Date.now() - since), LOGGING_IN_MS);
  const age = isByHand(answer) ? Math.min(allowed, BY_HAND_MS + performance.now()) : allowed;
  const body = { code: answer.code, verifier, max_age: age / 1000 };
  const user = await post(`${encodeURIComponent(firm)}/finish`, body).catch((error) => {
    if (error.code !== "still_signed_in") throw error;
    if (isByHand(answer)) throw new Error(INTERRUPTED); // Or his next try would accept her login.
    sessionStorage.setItem(REFUSED_AT, since);
    throw error;
  });
  localStorage.setItem(ISSUED + user.key_id, user.expires_at);
  return { ...user, remember };
}

/** End the sign-ins of all tabs, even closed ones. `revokeEnded` tells the gateway. */
export function endSso() {
  localStorage.removeItem(MARK);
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
