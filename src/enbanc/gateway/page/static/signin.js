// Signing in and out. The key lasts as long as the tab, unless its owner asks for longer.

import { Api, persist } from "./api.js";
import { byId, say } from "./dom.js";

/** Wait for a key of the right kind, then show the application. Returns `{api, me}`. */
export async function signIn({ admin }) {
  const slot = admin ? "enbanc.admin-key" : "enbanc.key";
  const form = byId("sign-in");
  const problem = byId("sign-in-problem");

  async function check(key) {
    if (!/^[!-~]+$/.test(key)) throw new Error("That is not a key. A key has no spaces or accents.");
    const me = await new Api(key).read("v1/me");
    if (me.admin === admin) return me;
    throw new Error(admin ? "This page needs the admin key." : "The admin key cannot draft. Use your own key.");
  }

  function forget() {
    localStorage.removeItem(slot);
    sessionStorage.removeItem(slot);
  }

  function refuse(error) {
    form.hidden = false;
    say(problem, error?.message);
  }

  let key = sessionStorage.getItem(slot) ?? localStorage.getItem(slot);
  let me = null;
  if (key) me = await persist(() => check(key), new AbortController().signal, refuse).catch(refuse);
  while (!me) {
    forget();
    form.hidden = false;
    form.elements.key.focus();
    await new Promise((resolve) => form.addEventListener("submit", resolve, { once: true }));
    key = form.elements.key.value.trim();
    me = await check(key).catch(refuse);
    if (me) (form.elements.remember?.checked ? localStorage : sessionStorage).setItem(slot, key);
  }

  // Unsent text outlives a revoked key, but must not reach whoever signs in next.
  if (!admin && sessionStorage.getItem("enbanc.user") !== me.id) {
    for (const name of Object.keys(sessionStorage)) if (name.includes("#")) sessionStorage.removeItem(name);
    sessionStorage.setItem("enbanc.user", me.id);
  }
  byId("sign-out").onclick = () => {
    forget();
    sessionStorage.clear();
    location.replace(location.pathname);
  };
  // Signing out in one tab ends the others that relied on the remembered key.
  addEventListener("storage", (event) => event.key === slot && !event.newValue && location.reload());
  form.reset();
  form.hidden = true;
  byId("who").textContent = [me.name, me.firm].filter(Boolean).join(" · ");
  byId("app").hidden = false;
  return { me, api: new Api(key, () => location.reload()) };
}

addEventListener("submit", (event) => event.preventDefault());
// Going back after signing out must not revive a page that still holds the key in its memory.
addEventListener("pageshow", (event) => event.persisted && location.reload());
