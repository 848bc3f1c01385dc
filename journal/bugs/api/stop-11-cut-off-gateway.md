# STOP-11: a cut-off gateway kept its completions waiting

**Found by** the leads and clients testers, both models.

**How it showed.** It sent heartbeats without end. If it still heard a coordinator, each finished choice cost 15 s.

**Cause.** Only resumable streams heeded isolation. Each `Done` waited out the store for `cached_tokens`.

**Fix.** A stream that cannot resume ends with `isolated` after `store_wait_s` with no token. The figure is not asked for while the gateway is cut off, and one wait of 4 s ends the asking.

**Test.** `test_a_cut_off_gateway_ends_its_completions` and `test_finished_choices_do_not_wait_for_a_silent_store` in `tests/gateway/test_late_writes.py`. Both failed without the fix.

**Cost.** `cached_tokens` is 0 in an answer that could not read it.

**Tried and dropped.** Nothing else was tried.
