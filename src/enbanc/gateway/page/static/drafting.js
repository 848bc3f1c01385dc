// The drafting page. The address names what is on screen, so a reload or a bookmark returns to it.

import { Alternatives } from "./alternatives.js";
import { Composer } from "./composer.js";
import { byId, say } from "./dom.js";
import { Draft } from "./draft.js";
import { History } from "./history.js";
import { dropOrphans } from "./kept.js";
import { isRevision } from "./prompt.js";
import { explain } from "./refusals.js";
import { loadRedline, wholeClause } from "./revisions.js";
import { load } from "./session.js";
import { signIn } from "./signin.js";

window.history.scrollRestoration = "manual";
const { api, me } = await signIn({ admin: false });
const history = new History(api);
const changed = (session) => history.update(session);
const composer = new Composer(api, me, started);
const draft = new Draft(api, { started, changed });
const alternatives = new Alternatives(api, changed);
const problem = byId("page-problem");
let visit = new AbortController();
/** What the next view has to tell her. */
let remark = "";

function address() {
  const [, view, ids] = location.hash.match(/^#\/(draft|edit|next|revise|compare)\/([\w-]+(?:,[\w-]+){0,2})$/) ?? [];
  return { view, ids: ids?.split(",") ?? [] };
}

/** If she has gone elsewhere while they started, they only join her history. */
function started(sessions, signal, note = "") {
  history.reload();
  if (signal.aborted || !sessions.length) return;
  remark = note;
  location.hash = `#/${sessions.length > 1 ? "compare" : "draft"}/${sessions.map(({ id }) => id)}`;
}

function deleted({ detail: id }) {
  const { view, ids } = address();
  history.remove(id);
  composer.orphan(id);
  draft.orphan(id);
  if (view === "compare" && ids.includes(id)) location.replace(`#/compare/${ids.filter((other) => other !== id)}`);
  if (view === "draft" && ids.includes(id)) fail({ code: "session_not_found" });
}

function closeViews() {
  visit.abort();
  for (const view of [composer, draft, alternatives]) view.close();
  say(problem);
  scrollTo(0, 0);
}

function fail(error) {
  closeViews();
  say(problem, explain(error));
  problem.focus();
}

async function route() {
  closeViews();
  const { signal } = (visit = new AbortController());
  const [{ view, ids }, note] = [address(), remark];
  remark = "";
  history.select(ids);
  try {
    const sessions = await Promise.all(ids.map((id) => load(api, id, signal, problem)));
    if (view === "revise" && isRevision(sessions[0])) {
      sessions[0].wholeClause = wholeClause(await loadRedline(api, sessions[0], signal));
    }
    signal.throwIfAborted();
    if (view === "draft") await draft.open(sessions[0], signal, note);
    else if (view === "compare") await alternatives.open(sessions, signal, note);
    else composer.open(view ?? "new", sessions[0], signal);
  } catch (error) {
    if (!signal.aborted) fail(error);
    if (error.status === 404) dropOrphans(api, ids);
  }
}

/** A key that stops working would take her to the sign-in form, away from text that she has not sent. */
function keyRefused(event) {
  if (!composer.hasText) return;
  event.preventDefault();
  byId("revoked").hidden = false;
  byId("history").hidden = true;
}

/** The second click of a double click lands on whatever the first one has put there. */
function ignoreSecondClick(event) {
  if (event.detail < 2 || !event.target.closest("button")) return;
  event.preventDefault();
  event.stopPropagation();
}

addEventListener("hashchange", route);
addEventListener("draft-deleted", deleted);
addEventListener("key-refused", keyRefused);
addEventListener("focus", () => dropOrphans(api, address().ids));
addEventListener("click", ignoreSecondClick, { capture: true });
byId("revise").hidden = !me.roster?.chat;
byId("sign-in-again").onclick = () => location.reload();
byId("to-history").onclick = () => {
  byId("history").scrollIntoView();
  byId("history").focus({ preventScroll: true });
};
// Choosing what is already on screen changes no address.
byId("history").onclick = ({ target }) => {
  if (target.closest("a")?.hash === (location.hash || "#/")) route();
};
dropOrphans(api);
history.reload();
route();
