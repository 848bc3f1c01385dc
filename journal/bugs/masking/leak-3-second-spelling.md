# LEAK-3: hiding a second spelling unhid the first

**Found by** the privacy tester, a model.

**How it showed.** After "night owl" and then "NightOwl" were hidden, the first reached the firms.

**Cause.** One spelling was kept for each `term_key`, but spellings with one key do not match the same text.

**Fix.** Every spelling is kept. The key only says which Hides a release takes back. `unmatched` goes by spelling too.

**Test.** `test_every_spelling_that_she_hid_is_kept` in `tests/store/test_choices.py`, which failed without the fix.

**Cost.** Each spelling counts towards a matter's 500 terms. Spellings that an earlier release dropped are not recovered.

**Tried and dropped.** Nothing else was tried.
