# LEAK-84: undelete overlooked an erased kin's Hide if the draft had a matter

**Found by** a tester, a model, who attacked the fix of [LEAK-76](leak-76-erased-kin.md).

**How it showed.** A continuation in a matter came back with no warning, and its next draft sent a term that a deleted kin had hidden.

**Cause.** A matter that had lasted counted as proof that nothing was erased. But a continuation is also bound by the kin of its origins.

**Fix.** That proof first held only for a draft with no origin. [LEAK-90](leak-90-first-draft-undeleted.md) did away with it.

**Test.** `test_a_draft_stays_deleted_if_its_kin_hid_a_term_later`.

**Cost.** Any erased later choice of hers holds back every continuation, until `--forget-later-hides`.
