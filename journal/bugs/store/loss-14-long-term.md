# LOSS-14: a term's key did not fit PostgreSQL's index

**Found by** the leads tester, a model.

**How it showed.** A SQLite store with one odd term could not be moved.

**Cause.** The folded term was part of the primary key, and folding can make one character 18.

**Fix.** A row's id is a digest, and so is its matter's key. The migration numbers the stored rows.

**Test.** `test_terms_of_version_5_are_kept_under_short_keys` in `tests/store/test_terms.py`, which failed when the migration kept the folded term as the key. No test failed when new rows lost their digests, so `test_no_term_or_label_makes_a_key_too_long_for_an_index` was added, which did.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
