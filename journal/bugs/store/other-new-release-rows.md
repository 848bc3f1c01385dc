# Undoing a refused release undid her repeat of it, or missed it

**Found by** the masking testers, both models. The second case was a lead from reading.

**How it showed.** A release was written and got 504. If she repeated it elsewhere before the clean-up, her confirmed release was undone too. If instead another draft of the matter brought in a further stamp, the clean-up undid nothing, and the term was sent.

**Cause.** A release replaced the Hide's row, and was known only by its content. Two equal releases were one row, and a rewritten one was another.

**Fix.** The Hide's row stays, and each request's release is a row beside it that names that request. No other request rewrites it. The clean-up only removes those rows, in one transaction where it had three, and no longer makes up a new stamp. A release that a draft copied frees nothing that its matter hides. The request's name is kept in the column `stamps`, so the schema is the same.

**Tests.** `test_undoing_a_refused_release_spares_her_repeat_of_it` in `tests/store/test_terms.py` had been an expected failure. It and three others there wrote the old rows by hand, and now take them from `choices.settled`. It also undoes both releases, in each order. `test_a_refused_release_is_undone_for_drafts_that_were_made_meanwhile` in `tests/store/test_choices.py` failed without the fix for the rewritten row.

**Cost.** A matter keeps a term's hidden spellings after its release, and up to eight releases of it. If all eight are refused, an earlier confirmed one may be gone, and the term is hidden.

**Tried and dropped.** Two ideas were weighed. One row that names only its latest request lets two refused releases keep each other alive. Saving releases in a second write needs no undoing, but a confirmed one could be lost.

**Attacked again.** A tester, a model, found two faults in this fix.

- Repeats that took back nothing could push the confirmed release out of the eight, and the term was hidden again. Those that take back most are now kept first (`test_repeats_that_take_back_nothing_do_not_crowd_out_the_release_that_does`).
- As a released term keeps its Hide's row, a restored store seemed to have a Hide that she had renewed later, and replaced the only backup with it. The comparison now includes each row's latest stamp (`test_a_restored_store_replaces_no_backup_with_a_later_hide_of_a_term`).
