# New: one request during the name model's copy broke masking until a restart

**Found by** a clients tester of 0.3.0's fixes, a model.

**How it showed.** A preview during the copy got 500, and so did every later one.

**Cause.** Only three kinds of error counted as a missing model, and the gateway kept any other failure for good.

**Fix.** Any failure to load gives 503 `masking_unavailable`, and is tried again after 30 s. A folder without `config.json` is refused too, rather than run with the library's defaults.

**Test.** `test_masking_starts_once_the_model_has_been_copied` in `tests/gateway/masking/test_masking.py`, with each file missing or cut short. All but the case of a missing `head.npz` failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
