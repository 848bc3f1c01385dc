# LEAK-90: undelete overlooked an erased Hide if the draft was a matter's first

**Found by** a tester, a model, who attacked the fix of [LEAK-84](leak-84-kin-of-a-matter.md).

**How it showed.** A first draft came back with no warning, and its next draft sent a term that its deleted continuation had hidden. A fuzzer met it in 16 of 201 drafts.

**Cause.** A draft with no origin counted as having no kin. But a first draft's continuations are kin to each other.

**Fix.** The exception is deleted. Any later choice of hers that the store no longer has holds back all her drafts.

**Test.** `test_a_matters_first_draft_stays_deleted_if_its_continuation_hid_a_term_later`.

**Cost.** More drafts need a later moment, or `--forget-later-hides`.
