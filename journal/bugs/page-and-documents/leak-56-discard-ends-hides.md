# LEAK-56: "Discard it" silently ended a matter's Hides

**Found by** a model that tried the page in Chromium. She hid a term in a new matter, approved the contract and discarded the form. Her next draft sent the term.

**Cause.** Discard deletes the approval, which was all that held the matter's choices. Emptying the contract did the same.

**Fix.** Discard asks as Delete does, and names the terms. Emptying the contract only cancels an approval that saved Hides in a matter.

**Tests.** The first two in `tests/gateway/page/test_after_approval.py`.

**Cost.** If she agrees, the Hides still end. A cancelled approval's text stays until she discards it or the gateway erases it.
