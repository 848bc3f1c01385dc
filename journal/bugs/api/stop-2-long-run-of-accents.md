# STOP-2: a long run of accents froze a gateway

**Found by** the review and clients testers, both models.

**How it showed.** One refused prompt held a gateway for 74 s, and one search for 13 s.

**Cause.** Python's normalisation sorts a run of combining marks in quadratic time, holding the interpreter. Only `tidy` guarded against it.

**Fix.** `domain/normal_forms.py` is the one place that normalises unbounded text. It leaves a run of 64 or more symbols in its order. The testers' scripts now see waits of 0.0 and 0.5 s.

**Test.** `test_no_long_run_of_accents_is_sorted` in `tests/domain/test_normal_forms.py`, which failed without the fix for the search and the tokenizer.

**Cost.** A search no longer equates two orders of the accents inside such a run.

**Tried and dropped.** Nothing else was tried.
