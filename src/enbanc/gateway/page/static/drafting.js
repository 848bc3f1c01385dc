// The drafting page. The address names what is on screen, so a reload or a bookmark returns to it.

import { Composer } from "./composer.js";
import { byId, say } from "./dom.js";
import { Draft, load } from "./draft.js";
import { History } from "./history.js";
import { dropOrphans } from "./kept.js";
import { signIn } from "./signin.js";

const { api, me } = await signIn({ admin: false });
const history = new History(api);
const composer = new Composer(api, me, started);
const draft = new Draft(api, { started, changed: (session) => history.update(session) });
let visit = new AbortController();

function started(session) {
  location.hash = `#/draft/${session.id}`;
  history.reload();
}

function deleted({ detail: id }) {
  if (location.hash.endsWith(`/${id}`)) location.hash = "#/";
  history.reload();
}

async function route() {
  visit.abort();
  const { signal } = (visit = new AbortController());
  const [, view, id] = location.hash.match(/^#\/(draft|edit)\/([\w-]+)$/) ?? [];
  const problem = byId("page-problem");
  composer.close();
  draft.close();
  say(problem);
  history.select(id);
  if (!id) return composer.open();
  try {
    const session = await load(api, id, signal, (error) => say(problem, `${error.message} Trying again…`, "wait"));
    say(problem);
    if (view === "edit") composer.open(session);
    else await draft.open(session, signal);
  } catch (error) {
    if (signal.aborted) return;
    draft.close();
    say(problem, error.status === 404 ? "You have no such draft. It may have been deleted." : error.message);
  }
}

addEventListener("hashchange", route);
addEventListener("draft-deleted", deleted);
addEventListener("focus", () => dropOrphans(api));
dropOrphans(api);
history.reload();
route();
