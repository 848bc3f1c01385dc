// Signing in through the firm's own provider. It ends with an ordinary key, which lasts for the day.

import { Api, persist } from "./api.js";
import { element } from "./dom.js";

const PENDING = "enbanc.signing-in";
const LAST_FIRM = "enbanc.firm";
/** The firm of this browser's last sign-in, until it ends. Only that firm's provider need not ask who she is. */
const UNASKED = "enbanc.signed-in-through";
/** When it ended, in milliseconds. The provider may still know that person, so only a later login counts. */
const ENDED_AT = "enbanc.signed-out-at";
/** One item for each key that a sign-in gave any tab, by its id. It holds the Unix time from which to revoke it. */
const ISSUED = "enbanc.sign-in/";
/** In a tab, the firm whose provider does not report logins, once she has been told so. */
const WARNED = "enbanc.warned";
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
  if (localStorage.getItem(ENDED_AT) && !localStorage.getItem(UNASKED)) {
    form.querySelector("h1").after(element("p", { className: "notice", role: "status" }, STILL_SIGNED_IN));
  }
}

/** When the login at this firm's provider must be later than, or null if any will do. */
function loginNeededSince(firm) {
  return localStorage.getItem(UNASKED) === firm ? null : localStorage.getItem(ENDED_AT);
}

async function depart(firm, remember) {
  const { url, state, verifier } = await post(encodeURIComponent(firm));
  localStorage.setItem(LAST_FIRM, firm);
  sessionStorage.setItem(PENDING, JSON.stringify({ firm, state, verifier, remember, hash: location.hash }));
  location.assign(loginNeededSince(firm) ? `${url}&prompt=login&max_age=0` : url);
}

/** If the provider has just sent her back, get her key and store it under `slot`. */
export async function finishSso(slot) {
  if (!location.hash.startsWith(RETURN)) return;
  const answer = Object.fromEntries(new URLSearchParams(location.hash.slice(RETURN.length)));
  const pending = JSON.parse(sessionStorage.getItem(PENDING));
  sessionStorage.removeItem(PENDING);
  history.replaceState(null, "", location.pathname + (pending?.hash ?? ""));
  // Another state would sign her in as somebody else. Another firm would hand its code to this one's provider.
  if (!pending || answer.state !== pending.state || answer.firm !== pending.firm) {
    throw new Error("That sign-in did not start in this tab. Please start again.");
  }
  if (answer.error || !answer.code) throw new Error("Your firm did not sign you in. Try again, or ask its help desk.");
  const { firm, verifier, remember } = pending;
  const { key, key_id, expires_at } = await redeem(firm, answer.code, verifier);
  localStorage.setItem(ISSUED + key_id, expires_at);
  requireLogin(); // At any other firm.
  localStorage.setItem(UNASKED, firm);
  sessionStorage.removeItem(slot);
  (remember ? localStorage : sessionStorage).setItem(slot, key);
}

/** A provider that never reports logins would lock her out for good, so there a second try goes through. */
async function redeem(firm, code, verifier) {
  const since = sessionStorage.getItem(WARNED) === firm ? null : loginNeededSince(firm);
  const max_age = since && Math.max(0, Date.now() - since) / 1000;
  sessionStorage.removeItem(WARNED);
  try {
    return await post(`${encodeURIComponent(firm)}/finish`, { code, verifier, max_age });
  } catch (error) {
    if (error.code !== "login_unconfirmed") throw error;
    sessionStorage.setItem(WARNED, firm);
    throw new Error(`${error.message} Make sure that you are the one signed in there, and then continue again.`);
  }
}

/** Whoever comes next may be another person, so the provider must ask again. */
export function requireLogin() {
  const noted = localStorage.getItem(ENDED_AT) && !localStorage.getItem(UNASKED);
  if (localStorage.getItem(LAST_FIRM) && !noted) localStorage.setItem(ENDED_AT, Date.now());
  localStorage.removeItem(UNASKED);
}

/** End the sign-ins of all tabs, even closed ones. `revokeEnded` tells the gateway. */
export function endSso() {
  requireLogin();
  for (const name of issued()) localStorage.setItem(name, 0);
}

/** Revoke the keys of ended sign-ins, however long the gateway is away. What this page leaves, the next one does. */
export function revokeEnded() {
  const ended = issued().filter((name) => localStorage.getItem(name) < Date.now() / 1000);
  const revoke = async (name) => {
    const path = `v1/sign-out/${name.slice(ISSUED.length)}`;
    await persist(() => new Api("none").read(path, { method: "POST", keepalive: true }), new AbortController().signal);
    localStorage.removeItem(name);
  };
  return Promise.allSettled(ended.map(revoke));
}
