// The dialog in which a lawyer sees every key that opens her drafts, makes one for a program, or revokes one.

import { ALWAYS, persist } from "./api.js";
import { byId, dateTime, element, say } from "./dom.js";
import { retrying } from "./refusals.js";

const NAMES = { operator: "Issued by the operator", user: "Made by you", sign_in: "A sign-in through your firm" };
const HINT = "Each key that works opens all your drafts. Revoke any that you do not recognise, and tell your firm.";
const IN_USE = "This page uses this key, so revoking it signs you out, and erases any text that you have not sent. Revoke it?";
const MAY_BE_MADE = "No answer came. If the list shows the new key, it was made but cannot be shown: revoke it, and make another.";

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

  /** The id of the key in `made`. */
  let madeId = null;
  const forgetMade = () => ([made.value, shownOnce.hidden] = ["", true]);
  const patiently = (ask) => persist(ask, ALWAYS, retrying(problem));

  /** `action` may return a remark, which is shown beside the list as it is afterwards. */
  async function attempt(action) {
    say(problem);
    try {
      const remark = await action();
      if (dialog.isConnected) await patiently(refresh);
      say(problem, remark, "wait");
    } catch (error) {
      say(problem, error.message);
    }
  }

  function row(key, current) {
    const revoke = element("button", {}, "Revoke");
    revoke.onclick = () => {
      if (key.id === current && !confirm(IN_USE)) return;
      attempt(async () => {
        // If the first answer is lost, the key in use is refused the second time.
        const done = (error) => (key.id === current && error.status === 401) || Promise.reject(error);
        await patiently(() => api.read(`v1/keys/${key.id}/revoke`, { method: "POST" })).catch(done);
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
    if (data.some((key) => key.id === madeId && !key.valid)) forgetMade();
    // A key that the operator issued after this one is a key that she may never have been given.
    const later = data.slice(data.findIndex((key) => key.id === current) + 1);
    const issued = later.filter((key) => key.origin === "operator").length;
    open.textContent = issued ? `Keys (${issued} newer)` : "Keys";
  }

  form.onsubmit = async () => {
    make.disabled = true;
    await attempt(async () => {
      const request = api.read("v1/keys", { method: "POST", body: { label: label.value } });
      const issued = await request.catch((error) => (error.unsure ? null : Promise.reject(error)));
      if (!issued) return MAY_BE_MADE;
      [madeId, made.value, label.value, shownOnce.hidden] = [issued.key_id, issued.key, "", false];
      made.focus();
    });
    make.disabled = false;
    if (!shownOnce.hidden) made.scrollIntoView({ block: "center" }); // Its row has pushed it down.
  };
  dialog.onclose = forgetMade;
  open.onclick = () => attempt(() => dialog.showModal());
  byId("sign-out").before(open);
  byId("app").append(dialog);
  attempt(() => {});
}
