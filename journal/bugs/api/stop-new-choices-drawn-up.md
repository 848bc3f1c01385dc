# A request with `n` 128 exhausted a gateway's memory, or held its loop

**Found by** a tester of the fixes for 0.3.0, a model.

**How it showed.** 100 requests of 32 KB took a gateway past 1,100 MiB. One chat of 999 one-letter messages held its loop for 3.4 s.

**Cause.** OTHER-1's fix draws up every choice before the first starts, and each had its own tokens. A chat's cost was also judged by its characters alone, so it was rendered on the loop.

**Fix.** The choices of one prompt share one draft, and differ only in their seeds. Each message counts as 100 characters.

**Test.** The first two tests of `tests/gateway/test_many_choices.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
