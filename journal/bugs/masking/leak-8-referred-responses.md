# LEAK-8: only one of two referred responses stayed masked

**Found by** the privacy tester, a model.

**How it showed.** A response named two masked responses, and the firms read the term that one of them hid.

**Cause.** Only the one that became the parent was inherited from.

**Fix.** A session takes over the choices and found names of every session that it refers to, and the Hides of their matters (`gateway/masking/sources.py`).

**Test.** `test_what_any_referred_response_hid_stays_hidden` in `tests/store/test_choices.py`, which failed without the fix.

**Cost.** A new limit: 10,000 terms and 20 matters among the sessions that one request names.

**Tried and dropped.** Nothing else was tried.
