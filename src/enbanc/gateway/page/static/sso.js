// Signing in through the firm's own provider. It ends with an ordinary key, which lasts for the day.

import { Api } from "./api.js";
import { element } from "./dom.js";

const PENDING = "enbanc.signing-in";
const LAST_FIRM = "enbanc.firm";
const RETURN = "#sign-in?";

const post = (path, body) => new Api("none").read(`v1/sign-in/${path}`, { method: "POST", body });

/**
 * Put the firms that have a provider before the form's key field. `onProblem` hears why one cannot be used.
 * After a sign-out the provider is told to ask again, since the next person at this computer may be another.
 */
export async function offerSso(form, { signedOut, onProblem }) {
  const { data: firms } = await new Api("none").read("v1/sign-in").catch(() => ({ data: [] }));
  if (!firms.length) return;
  const options = firms.map((firm) => element("option", { selected: firm === localStorage.getItem(LAST_FIRM) }, firm));
  const choice = element("select", { name: "firm" }, ...options);
  const go = element("button", { type: "button", className: "primary" }, "Continue with your firm");
  const afresh = signedOut && localStorage.getItem(LAST_FIRM);
  go.onclick = () => depart(choice.value, form.elements.remember.checked, afresh).catch(onProblem);
  form.querySelector("button").classList.remove("primary");
  form.elements.key
    .closest("label")
    .before(element("label", {}, "Your firm", choice), go, element("p", { className: "hint" }, "Or use a key."));
}

async function depart(firm, remember, afresh) {
  const { url, state, verifier } = await post(encodeURIComponent(firm));
  localStorage.setItem(LAST_FIRM, firm);
  sessionStorage.setItem(PENDING, JSON.stringify({ firm, state, verifier, remember, hash: location.hash }));
  location.assign(afresh ? `${url}&prompt=login` : url);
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
  const { key } = await post(`${encodeURIComponent(firm)}/finish`, { code: answer.code, verifier });
  sessionStorage.removeItem(slot);
  (remember ? localStorage : sessionStorage).setItem(slot, key);
}

/** Revoke the key if a sign-in made it. The request outlives the page, and nobody waits for it. */
export function endSso(key) {
  if (!key || !localStorage.getItem(LAST_FIRM)) return;
  fetch("v1/sign-out", { method: "POST", keepalive: true, headers: { Authorization: `Bearer ${key}` } }).catch(() => {});
}
