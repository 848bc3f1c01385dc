# LEAK-76: undelete overlooked an erased Hide of a kin family

**Found by** a tester, a model, who attacked the fix for [LEAK-67](leak-67-lost-family.md).

**How it showed.** A draft came back though a deleted continuation of its alternative had hidden a term since the backup.

**Cause.** That fix took the draft's stored family as proof that nothing had been erased.

**Fix.** With no matter there is no such proof, so any erased later choice of hers holds the draft back.

**Test.** `test_a_draft_stays_deleted_if_its_kin_hid_a_term_later`.
