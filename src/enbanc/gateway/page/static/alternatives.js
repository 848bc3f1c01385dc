// Several drafts from the same words, side by side. Each is an ordinary session.

import { byId, element, say, whileBusy } from "./dom.js";
import { pointOut } from "./placeholders.js";
import { split } from "./prompt.js";
import { report } from "./refusals.js";
import { hasOnlyThought, sayState, stop, watch } from "./session.js";
import { markState } from "./states.js";

const NEAR_END_PX = 40;

export class Alternatives {
  #api;
  #onChanged;

  constructor(api, onChanged) {
    this.#api = api;
    this.#onChanged = onChanged;
  }

  /** Show the sessions, and follow them until they end or `signal` aborts. */
  open(sessions, signal, remark) {
    const problem = byId("alternatives-problem");
    const stopThen = (button, unwanted, next) =>
      whileBusy(button, () =>
        Promise.all(unwanted.map((session) => stop(this.#api, session, signal, problem)))
          .then(() => signal.aborted || next())
          .catch((error) => signal.aborted || report(problem, error)),
      );
    const title = byId("alternatives-title");
    const cards = sessions.map((session, at) => {
      const others = sessions.filter((other) => other !== session);
      const onclick = ({ target }) => stopThen(target, others, () => (location.hash = `#/draft/${session.id}`));
      return card(session, at + 1, element("button", { onclick }, "Choose this one"));
    });
    byId("stop-all").onclick = ({ target }) => stopThen(target, sessions, () => title.focus({ preventScroll: true }));
    byId("stop-all").ariaBusy = false;
    byId("cards").replaceChildren(...cards.map(({ box }) => box));
    say(problem, remark, "plain");
    byId("alternatives").hidden = false;
    title.focus({ preventScroll: true });
    const watching = sessions.map((session, at) =>
      watch(this.#api, session, signal, (text) => {
        cards[at].update(text);
        byId("stop-all").hidden = sessions.every((each) => each.finish_reason);
        this.#onChanged(session);
      }),
    );
    return Promise.all(watching);
  }

  close() {
    byId("alternatives").hidden = true;
  }
}

function card(session, number, choose) {
  const badge = element("span", { className: "badge" });
  const [note, madeUp] = [1, 2].map(() => element("p", { className: "notice", role: "status" }));
  const text = new Text(session.text);
  const opening = element("span", { className: "supplied" }, split(session).opening);
  const clause = element("p", { className: "prose", tabIndex: 0 }, opening, text);
  const heading = element("h2", {}, `Alternative ${number}`, badge);
  function update(added) {
    const fresh = !badge.textContent;
    const following = fresh || clause.scrollHeight - clause.scrollTop - clause.clientHeight < NEAR_END_PX;
    text.appendData(added);
    markState(badge, session);
    if (["length", "cancelled"].includes(session.finish_reason) && !hasOnlyThought(session)) say(note);
    else sayState(note, session);
    pointOut(session, clause, madeUp);
    if (fresh && session.finish_reason) clause.scrollTop = opening.offsetHeight - NEAR_END_PX;
    else if (following) clause.scrollTop = clause.scrollHeight;
  }
  return { update, box: element("section", { className: "card" }, heading, clause, note, madeUp, choose) };
}
