# OTHER-11: `join` printed FAIL and exited with 0

**Found by** the leads tester, a model.

**How it showed.** With a model of another tokenizer it went on to say how to serve.

**Cause.** The result of the comparison was dropped.

**Fix.** It exits with 1, and can be run again with another model.

**Test.** `test_join_fails_if_the_model_does_not_fit_the_consortium` in `tests/models/test_check.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
