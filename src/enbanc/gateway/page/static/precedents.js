// Choosing a precedent from the consortium's published texts.

import { persist } from "./api.js";
import { byId, element, say } from "./dom.js";
import { explain, retrying } from "./refusals.js";

const MOST_SHOWN = 50;
const TYPING_MS = 200;

/** `use` is called with the chosen text. */
export function offerPublished(api, use) {
  const [dialog, query, note] = [byId("published"), byId("published-search"), byId("published-note")];
  let [request, typing] = [new AbortController(), null];

  /** Only the latest request's answer is used. */
  async function ask(path, then) {
    request.abort();
    const { signal } = (request = new AbortController());
    say(note, "Waiting for the server…", "quiet");
    const answer = await persist(() => api.read(path, { signal }), signal, retrying(note)).catch((error) => error);
    if (signal.aborted) return;
    if (answer instanceof Error) say(note, explain(answer));
    else then(answer);
  }

  function choose({ text }) {
    dialog.close();
    use(text);
  }

  function row({ id, title, preview }) {
    const onclick = () => ask(`v1/precedents/${id}`, choose);
    const lines = [element("strong", {}, title), element("span", { className: "preview", dir: "auto" }, preview)];
    return element("li", {}, element("button", { onclick }, ...lines));
  }

  function show({ data }) {
    const none = query.value.trim() ? "No published precedent matches." : "The operator has not published any precedent.";
    const more = data.length > MOST_SHOWN ? `These are the first ${MOST_SHOWN}. Search to narrow them down.` : "";
    byId("published-list").replaceChildren(...data.slice(0, MOST_SHOWN).map(row));
    say(note, data.length ? more : none, "quiet");
  }

  const search = () => ask(`v1/precedents?${new URLSearchParams({ q: query.value })}`, show);
  byId("open-published").onclick = () => {
    dialog.showModal();
    search();
  };
  byId("close-published").onclick = () => dialog.close();
  dialog.onclose = () => request.abort();
  query.oninput = () => {
    clearTimeout(typing);
    request.abort();
    byId("published-list").replaceChildren();
    typing = setTimeout(search, TYPING_MS);
  };
}
