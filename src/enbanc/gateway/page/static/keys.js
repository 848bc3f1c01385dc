// The dialog in which a lawyer sees every key that opens her drafts, makes one for a program, or revokes one.

import { byId, dateTime, element, say } from "./dom.js";

const NAMES = { operator: "Issued by the operator", user: "Made by you", sign_in: "A sign-in through your firm" };
const HINT = "Each key that works opens all your drafts. Revoke any that you do not recognise, and tell your firm.";

export function mountKeys(api, signOut) {
  const problem = element("p", { className: "notice", role: "alert", hidden: true });
  const made = element("input", { readOnly: true, onfocus: () => made.select() });
  const shownOnce = element("label", { hidden: true }, "Copy your new key now. It is not shown again.", made);
  const label = element("input", { maxLength: 100, autocomplete: "off" });
  const make = element("button", { className: "primary" }, "Make a key");
  const form = element("form", {}, element("label", {}, "What is the new key for?", label), make);
  const list = element("ul");
  const close = element("button", { onclick: () => dialog.close() }, "Close");
  const heading = [element("h1", { tabIndex: -1 }, "Your keys"), element("p", { className: "hint" }, HINT)];
  const content = element("div", {}, ...heading, list, form, problem, shownOnce, close);
  const dialog = element("dialog", { id: "keys", ariaLabel: "Your keys" }, content);
  const open = element("button", { className: "quiet" }, "Keys");

  async function attempt(action) {
    say(problem);
    try {
      await action();
      if (dialog.isConnected) await refresh();
    } catch (error) {
      say(problem, error.message);
    }
  }

  function row(key, current) {
    const revoke = element("button", {}, "Revoke");
    revoke.onclick = () => {
      if (key.id === current && !confirm("This page uses this key, so revoking it signs you out. Revoke it?")) return;
      attempt(async () => {
        await api.read(`v1/keys/${key.id}/revoke`, { method: "POST" });
        if (key.id === current) signOut();
        else close.focus();
      });
    };
    const lapse = key.expires_at && `${key.valid ? "expires" : "expired"} ${dateTime(key.expires_at)}`;
    const end = key.revoked_at ? `revoked ${dateTime(key.revoked_at)}` : lapse;
    const facts = [key.id === current && "In use here", dateTime(key.created_at), end].filter(Boolean).join(" · ");
    const title = [NAMES[key.origin], key.label].filter(Boolean).join(": ");
    const text = element("div", {}, title, element("p", { className: "hint" }, facts));
    return element("li", {}, text, key.valid ? revoke : "");
  }

  async function refresh() {
    const { data, current } = await api.read("v1/keys");
    list.replaceChildren(...data.toReversed().map((key) => row(key, current)));
    // A key that the operator issued after this one is a key that she may never have been given.
    const later = data.slice(data.findIndex((key) => key.id === current) + 1);
    const issued = later.filter((key) => key.origin === "operator").length;
    open.textContent = issued ? `Keys (${issued} newer)` : "Keys";
  }

  form.onsubmit = async () => {
    make.disabled = true;
    await attempt(async () => {
      const { key } = await api.read("v1/keys", { method: "POST", body: { label: label.value } });
      [made.value, label.value, shownOnce.hidden] = [key, "", false];
      made.focus();
    });
    make.disabled = false;
  };
  dialog.onclose = () => ([made.value, shownOnce.hidden] = ["", true]);
  open.onclick = () => attempt(() => dialog.showModal());
  byId("sign-out").before(open);
  byId("app").append(dialog);
  attempt(() => {});
}
