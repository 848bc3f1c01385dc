# LEAK-67: a restore lost a later Hide with no matter, and did not tell her

**Found by** a model that tested the operator's tools.

**How it showed.** After a backup she continued a draft with no matter, and hid a term. After a restore with the old store as `--removals`, her next continuation of that draft sent the term.

**Cause.** A lost family counted only if the backup had its row, which a first draft with no choices does not make.

**Fix.** Any lost family with a Hide counts, if its user has any continuation.

**Test.** `test_she_is_told_of_a_lost_hide_in_a_continuation_with_no_matter`.

**Cost.** She may be told although the whole line is lost.

**Undelete had the same gap.** It looked only at a session's own scopes, so a first draft came back without its continuation's later Hide. One with no matter now stays deleted if its user has a later choice that is erased. The test is `test_a_first_draft_stays_deleted_if_its_continuation_hid_a_term_later`. An erased Hide in an unrelated draft holds it back too, and so does any copy whose counts cannot be compared.
