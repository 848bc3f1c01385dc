// Signing in through the firm's own provider. It ends with an ordinary key, which lasts for the day.

import { ALWAYS, Api, persist } from "./api.js";
import { element } from "./dom.js";

const PENDING = "enbanc.signing-in";
const LAST_FIRM = "enbanc.firm";
/** One item for each key that a sign-in gave any tab, by its id. It holds the Unix time from which to revoke it. */
const ISSUED = "enbanc.sign-in/";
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

async function depart(firm, remember) {
  const { url, state, verifier } = await post(encodeURIComponent(firm));
  localStorage.setItem(LAST_FIRM, firm);
  sessionStorage.setItem(PENDING, JSON.stringify({ firm, state, verifier, remember, hash: location.hash }));
  location.assign(url);
}

/** Refuse the return that this tab is waiting for. */
export const abandonSso = () => sessionStorage.removeItem(PENDING);

export const isReturn = () => location.hash.startsWith(RETURN);

/** Once the provider has sent her back: her `id`, `name` and `key`, and whether to `remember` it. */
export async function finishSso() {
  const answer = Object.fromEntries(new URLSearchParams(location.hash.slice(RETURN.length)));
  const pending = JSON.parse(sessionStorage.getItem(PENDING));
  abandonSso();
  history.replaceState(null, "", location.pathname + (pending?.hash ?? ""));
  // Another state would sign her in as somebody else. Another firm would hand its code to this one's provider.
  if (!pending || answer.state !== pending.state || answer.firm !== pending.firm) {
    throw new Error("That sign-in did not start in this tab, or a sign-out has ended it. Please start again.");
  }
  if (answer.error || !answer.code) throw new Error("Your firm did not sign you in. Try again, or ask its help desk.");
  const { firm, verifier, remember } = pending;
  const user = await post(`${encodeURIComponent(firm)}/finish`, { code: answer.code, verifier });
  localStorage.setItem(ISSUED + user.key_id, user.expires_at);
  return { ...user, remember };
}

/** End the sign-ins of all tabs, even closed ones. `revokeEnded` tells the gateway. */
export function endSso() {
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
