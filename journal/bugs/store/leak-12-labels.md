# LEAK-12 and STOP-6: each spelling of a label had its own terms

**Found by** the privacy tester, a model.

**How it showed.** A matter forgot its terms while a session under another spelling remained. With 200 spellings, one draft froze a gateway for 16 s.

**Cause.** Terms were stored and erased by the exact label, and masked sessions copied them to every spelling.

**Fix.** Sessions and terms have a `matter_key`, so there is one copy. SQL cannot work the key out, so older rows get it when their user next masks or deletes.

**Test.** `test_all_spellings_of_a_label_share_one_copy_until_the_last_session_goes` and `test_terms_of_version_5_are_kept_under_short_keys` in `tests/store/test_terms.py`. They use the new interface, so they were not run on the old code. With a key for each spelling put back, the first failed: the matter had lost its terms. No test measures the 200 spellings; that one counts the stored copies.

A second model compared this file of tests with 0.2.0's. It had stopped checking that other users and other matters are untouched, and that Hide wins where stored spellings merge. Both are checked again. The order of choices is now tested in `tests/store/test_choices.py`.

**Cost.** One more read for a masked request with a matter, and for a deletion.

**Tried and dropped.** Nothing else was tried.
