// What goes with a draft that she deletes, or a form that she discards. She is told all of it before she agrees.

import { listed } from "./dom.js";
import { formSlot, recall } from "./kept.js";
import { preview } from "./masking.js";
import { split } from "./prompt.js";

const PATIENCE_MS = 5000;
const MOST_NAMED = 8;
const FORMS = { next: "Next clause for this contract", edit: "Edit and continue", revise: "Revise this clause" };
const QUESTION = "Delete this draft and its prompt? You cannot undo this, but the operator's backups may still hold them.";
const CONTRACT = "Its copy of the contract goes too, with any change that you made for it. Earlier drafts do not have those changes.";

const quoted = (words) => `“${words}”`;

export async function deletionQuestion(api, session) {
  const losses = [await endingHides(api, session), unsent(session), split(session).precedent && CONTRACT];
  return [QUESTION, ...losses].filter(Boolean).join("\n\n");
}

/** `hides` are those that the form's approvals saved. There is no question if none would end. */
export async function discardQuestion(api, hides) {
  const asking = [...new Set(hides.map(({ matter }) => matter))].map((matter) => {
    const hide = [...new Set(hides.flatMap((each) => (each.matter === matter ? each.hidden : [])))];
    return endingHides(api, { matter, masking: { terms: { hide } } });
  });
  const losses = (await Promise.all(asking)).filter(Boolean);
  return losses.length ? ["Discard this text and the contract that you approved?", ...losses].join("\n\n") : "";
}

function unsent({ id }) {
  const forms = Object.keys(FORMS).filter((view) => recall(formSlot(view, id)));
  if (!forms.length) return "Any unsent text that you began from it in another tab is erased too.";
  return `What you typed under ${listed(forms.map((view) => quoted(FORMS[view])))} and did not send is erased too, in every tab.`;
}

/** A matter may hide more than this draft did. She is warned unless it is known to have another draft. */
async function endingHides(api, { id, matter, masking }) {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const [now, drafts] = await Promise.all([
    (matter || masking) && preview(api, { prompt: "a", matter, mask_like: id, max_tokens: 1 }, signal).catch(() => null),
    matter && api.read(`v1/sessions?${new URLSearchParams({ matter, limit: 2 })}`, { signal }).catch(() => null),
  ]);
  const terms = (now || masking)?.terms.hide ?? [];
  if (drafts?.data?.some((other) => other.id !== id) || (!terms.length && (now || !matter))) return "";
  const more = terms.length > MOST_NAMED ? [`${terms.length - MOST_NAMED} more`] : [];
  const named = listed([...terms.slice(0, MOST_NAMED).map(quoted), ...more]) || "any term";
  const forgetting = `forgets that you hid ${named}. The firms will get such words in a new draft, unless you hide them again.`;
  if (!id) return `If ${quoted(matter)} has no draft, discarding this also ${forgetting}`;
  if (!matter) return `Unless another draft shares its choices, deleting it also ${forgetting}`;
  return `If this is the last draft of ${quoted(matter)}, deleting it also ${forgetting}`;
}
