// Signing in and out. The key lasts as long as the tab, unless its owner asks for longer.

import { Api, persist } from "./api.js";
import { byId, element, say } from "./dom.js";
import { dropAll, keep, recall } from "./kept.js";
import { mountKeys } from "./keys.js";
import { endSso, finishSso, offerSso, requireLogin, revokeEnded } from "./sso.js";

/** Wait for a key of the right kind, then show the application. Returns `{api, me}`. */
export async function signIn({ admin }) {
  const slot = admin ? "enbanc.admin-key" : "enbanc.key";
  // What a tab holds is good only while its copy of this mark equals the browser's. Signing out removes the
  // browser's, and so also ends the tabs that are asleep, closed or at another site, and hear no event.
  const mark = `${slot}.mark`;
  const signedOut = () => !localStorage.getItem(mark) || sessionStorage.getItem(mark) !== localStorage.getItem(mark);
  const stored = () => sessionStorage.getItem(slot) ?? localStorage.getItem(slot);
  const form = byId("sign-in");
  const problem = byId("sign-in-problem");

  async function check(key) {
    if (!/^[!-~]+$/.test(key)) throw new Error("That is not a key. A key has no spaces or accents.");
    const me = await new Api(key).read("v1/me");
    if (me.admin === admin) return me;
    throw new Error(admin ? "This page needs the admin key." : "The admin key cannot draft. Use your own key.");
  }

  function refuse(error) {
    form.hidden = false;
    say(problem, error?.message);
  }

  function clearTab(options) {
    for (const name of [slot, mark]) sessionStorage.removeItem(name);
    if (!admin) dropAll(options);
  }

  async function leave() {
    clearTab({ seal: true });
    blank("You are signed out.");
    await revokeEnded(); // Offline, a reload would leave no page to try again.
    location.replace(location.pathname);
  }

  function signOut() {
    if (!admin) endSso();
    for (const name of [slot, mark]) localStorage.removeItem(name);
    leave();
  }

  if (signedOut()) clearTab();
  revokeEnded();
  addEventListener("storage", () => sessionStorage.getItem(mark) && signedOut() && leave());
  if (!admin) await finishSso(slot).catch(refuse);
  let key = stored();
  let me = null;
  if (key) me = await persist(() => check(key), new AbortController().signal, refuse).catch(refuse);
  if (key !== stored()) me = null; // Another tab signed out while this one waited.
  // A refused key may have been revoked from elsewhere, to shut this computer out.
  if (!me && !admin && (key || !localStorage.getItem(mark))) requireLogin();
  if (!me && !admin) offerSso(form, refuse);
  while (!me) {
    for (const storage of [localStorage, sessionStorage]) storage.removeItem(slot);
    form.hidden = false;
    form.elements.key.focus();
    await new Promise((resolve) => form.addEventListener("submit", resolve, { once: true }));
    key = form.elements.key.value.trim();
    me = await check(key).catch(refuse);
    if (me && !admin) requireLogin();
    if (me) (form.elements.remember?.checked ? localStorage : sessionStorage).setItem(slot, key);
  }
  localStorage.setItem(mark, localStorage.getItem(mark) ?? crypto.getRandomValues(new Uint32Array(2)));
  sessionStorage.setItem(mark, localStorage.getItem(mark));

  // Unsent text outlives a revoked key, but must not reach whoever signs in next.
  if (!admin && recall("user") !== me.id) {
    dropAll();
    keep("user", me.id);
  }
  byId("sign-out").onclick = signOut;
  form.reset();
  form.hidden = true;
  byId("who").textContent = [me.name, me.firm].filter(Boolean).join(" · ");
  byId("app").hidden = false;
  const api = new Api(key, () => location.reload());
  if (!admin) mountKeys(api, signOut);
  return { me, api };
}

/** Take everything off the screen now. A reload would leave it there until the gateway answered. */
function blank(message) {
  document.body = element("body", {}, element("p", { id: "blank", className: "hint" }, message));
}

addEventListener("submit", (event) => event.preventDefault());
// The browser may keep this page for Back, with its text and key, and by then she may have signed out.
addEventListener("pagehide", () => blank(""));
addEventListener("pageshow", (event) => event.persisted && location.reload());
