// Signing in and out. The key lasts as long as the tab shows this page (see tab.js), unless its owner asks for longer.

import { ALWAYS, Api, persist } from "./api.js";
import { byId, element, say } from "./dom.js";
import { dropAll, holdsWork, keep, recall } from "./kept.js";
import { mountKeys } from "./keys.js";
import { retrying } from "./refusals.js";
import { abandonSso, endSso, finishSso, isReturn, offerSso, revokeEnded } from "./sso.js";

const SLOW_MS = 1000;
const ERASES =
  "This tab holds unsent text from another account, which this one may not see. Sign in and erase that text? " +
  "To keep it, cancel, and sign in with a key of the account that wrote it.";
const ERASES_HERS =
  "Signing out erases the text that you have not sent. To keep it, cancel, and choose “sign in again”. Sign out?";

/** Wait for a key of the right kind, then show the application. Returns `{api, me}`. */
export async function signIn({ admin }) {
  const slot = admin ? "enbanc.admin-key" : "enbanc.key";
  // What a tab holds is good only while its copy of this mark equals the browser's. Signing out removes the
  // browser's, and so also ends the tabs that are asleep, closed or at another site, and hear no event.
  const mark = `${slot}.mark`;
  /** The name of whoever asked to stay signed in. */
  const owner = `${slot}.owner`;
  const signedOut = () => !localStorage.getItem(mark) || sessionStorage.getItem(mark) !== localStorage.getItem(mark);
  const stored = () => sessionStorage.getItem(slot) ?? localStorage.getItem(slot);
  const form = byId("sign-in");
  const problem = byId("sign-in-problem");
  /** Whether her firm's provider has just sent her back. */
  const returning = !admin && isReturn();
  let api = null;

  async function check(key) {
    if (!/^[!-~]+$/.test(key)) throw new Error("That is not a key. A key has no spaces or accents.");
    const me = await new Api(key).read("v1/me");
    if (me.admin === admin) return me;
    throw new Error(admin ? "This page needs the admin key." : "The admin key cannot draft. Use your own key.");
  }

  const refuse = (error) => say(problem, error.message);

  /** Unsent text outlives a revoked key, but must not reach whoever signs in next. */
  const mayEnter = ({ id }) => admin || recall("user") === id || !holdsWork() || confirm(ERASES);

  function store(key, { name }, remember) {
    forget(sessionStorage.getItem(slot));
    forget(localStorage.getItem(slot));
    (remember ? localStorage : sessionStorage).setItem(slot, key);
    if (remember) localStorage.setItem(owner, name);
  }

  /** Another tab may have stored a newer key, which stays. */
  function forget(key) {
    if (sessionStorage.getItem(slot) === key) sessionStorage.removeItem(slot);
    if (localStorage.getItem(slot) === key) for (const item of [slot, owner]) localStorage.removeItem(item);
  }

  /** From her first touch of the form on, the next sign-out ends whatever this tab has or is waiting for. */
  function takeMark() {
    if (sessionStorage.getItem(mark)) return;
    localStorage.setItem(mark, localStorage.getItem(mark) ?? crypto.getRandomValues(new Uint32Array(2)));
    sessionStorage.setItem(mark, localStorage.getItem(mark));
  }

  function takeOver({ id }) {
    takeMark();
    if (admin || recall("user") === id) return;
    dropAll();
    keep("user", id);
  }

  /** What `work` gives, if it is not refused. There is no form meanwhile, since its answer would be taken for this one. */
  async function waitFor(work, message) {
    byId("resuming-who").textContent = returning ? "Signing you in…" : message;
    byId("resuming").hidden = !returning;
    const slow = setTimeout(() => (byId("resuming").hidden = false), SLOW_MS);
    const result = await work.catch(refuse);
    clearTimeout(slow);
    byId("resuming").hidden = true;
    return result;
  }

  /** The stored key's user. */
  async function resume(key) {
    const name = !sessionStorage.getItem(slot) && localStorage.getItem(owner);
    const checking = persist(() => check(key), ALWAYS, retrying(byId("resuming-note")));
    const me = await waitFor(checking, name ? `${name} is signed in on this computer.` : "You are still signed in.");
    if (!me) forget(key);
    return key === stored() ? me : null; // Or somebody signed out while this waited.
  }

  async function askForKey() {
    form.hidden = false;
    form.oninput = form.onclick = takeMark;
    if (!admin) offerSso(form, refuse);
    for (;;) {
      form.elements.key.focus();
      await new Promise((resolve) => form.addEventListener("submit", resolve, { once: true }));
      const [key, remember] = [form.elements.key.value.trim(), form.elements.remember?.checked];
      form.elements.key.value = ""; // If the server is away, she may give up and leave.
      say(problem, "Checking the key…", "wait");
      form.elements.key.readOnly = true;
      const me = await check(key).catch(refuse);
      form.elements.key.readOnly = false;
      if (!me || signedOut()) continue;
      say(problem);
      if (!mayEnter(me)) continue;
      store(key, me, remember);
      return [key, me];
    }
  }

  function clearTab(options) {
    for (const name of [slot, mark]) sessionStorage.removeItem(name);
    if (admin) return;
    abandonSso();
    dropAll(options);
  }

  async function leave() {
    api?.close();
    clearTab({ seal: true });
    blank("You are signed out.");
    // Offline, a reload would leave no page to try again.
    await revokeEnded();
    await persist(() => new Api("none").read(location.pathname, { kind: "text" }), ALWAYS);
    location.replace(location.pathname);
  }

  function signOut() {
    if (!admin) endSso();
    for (const name of [slot, mark, owner]) localStorage.removeItem(name);
    leave();
  }

  if (signedOut()) clearTab();
  revokeEnded();
  addEventListener("storage", () => sessionStorage.getItem(mark) && signedOut() && leave());
  let keyRefused = false;
  addEventListener("key-refused", () => (keyRefused = true));
  // With a dead key she signs out in order to sign in again, and not to leave.
  byId("sign-out").onclick = () => {
    if (!keyRefused || admin || !holdsWork() || confirm(ERASES_HERS)) signOut();
  };
  byId("stop-resuming").onclick = signOut;
  const arrival = returning && (await waitFor(finishSso()));
  if (arrival && !signedOut() && mayEnter(arrival)) {
    store(arrival.key, arrival, arrival.remember);
    takeOver(arrival);
  }
  let [key, me] = [stored(), null];
  if (key) me = await resume(key);
  if (!me || !mayEnter(me)) [key, me] = await askForKey();
  takeOver(me);
  form.reset();
  form.hidden = true;
  byId("who").textContent = [me.name, me.firm].filter(Boolean).join(" · ");
  byId("app").hidden = false;
  api = new Api(key, () => location.reload());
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
