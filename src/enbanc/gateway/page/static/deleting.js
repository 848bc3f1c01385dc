// What goes with a draft that she deletes, or with a matter's choices. She is told all of it before she agrees.

import { listed } from "./dom.js";
import { formSlot, recall } from "./kept.js";
import { split } from "./prompt.js";

const MOST_NAMED = 8;
const FORMS = { next: "Next clause for this contract", edit: "Edit and continue", revise: "Revise this clause" };
const QUESTION = "Delete this draft and its prompt? You cannot undo this, but the operator's backups may still hold them.";
const CONTRACT = "Its copy of the contract goes too, with any change that you made for it. Earlier drafts do not have those changes.";
const CHOICES = "Any term that you hid is kept, and stays hidden. To erase those too, choose “Erase this matter’s choices” in the form.";

const quoted = (words) => `“${words}”`;

export function deletionQuestion(session) {
  return [QUESTION, unsent(session), split(session).precedent && CONTRACT, session.masking && CHOICES].filter(Boolean).join("\n\n");
}

export function erasureQuestion(matter, { hide, release }) {
  const named = (terms) => listed([...terms.slice(0, MOST_NAMED).map(quoted), terms.length > MOST_NAMED && `${terms.length - MOST_NAMED} more`].filter(Boolean));
  return [
    `Erase your choices for ${matter ? quoted(matter) : "drafts with no matter"}? No draft is deleted.`,
    hide.length && `You hid ${named(hide)}. The firms will get such words in a new draft, unless you hide them again.`,
    release.length && `You released ${named(release)}.`,
  ].filter(Boolean).join("\n\n");
}

function unsent({ id }) {
  const forms = Object.keys(FORMS).filter((view) => recall(formSlot(view, id)));
  if (!forms.length) return "Any unsent text that you began from it in another tab is erased too.";
  return `What you typed under ${listed(forms.map((view) => quoted(FORMS[view])))} and did not send is erased too, in every tab.`;
}
