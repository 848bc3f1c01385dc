# WRONG-20: a separator that the tokenizer cannot spell was dropped

**Found by** the models tester, a model.

**How it showed.** With no token for U+001D, `10<U+001D>000` reached the models as `10000`.

**Cause.** Python's `\s` takes U+001C to U+001F for blanks, and the check ignores spacing.

**Fix.** Those four are no longer spacing.

**Test.** `test_a_separator_that_the_tokens_drop_is_refused` in `tests/domain/test_tokenizer.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
