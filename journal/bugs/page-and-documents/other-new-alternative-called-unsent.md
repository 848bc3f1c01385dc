# The page said "Nothing more was sent" of a draft that it had just started

**Found by** a page tester, a model.

**How it showed.** The answer to the second of three alternatives was lost. She deleted the first, changed the text and pressed again. A new first draft started, under that remark.

**Cause.** The remark for a partly started set reused the words for a start that sent nothing.

**Fix.** It has its own words.

**Test.** `test_an_alternative_that_starts_anew_is_not_called_unsent` in `tests/gateway/page/test_second_thoughts.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
