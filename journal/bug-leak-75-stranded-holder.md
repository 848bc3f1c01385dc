# LEAK-75: deleting two sources at once stranded a prefill's holder

**Found by** a model that attacked the fix for LEAK-64.

**How it showed.** She deleted both sources of a prefill in parallel. Its holder stayed, and with it their matter's releases, so a new matter with that label sent a name (10 of 10).

**Cause.** Each deletion looked before either had written, saw the other source, and spared the holder.

**Fix.** A deletion looks again after its write, for holders that were kept for it and have no source left. The later of two sees both gone. The tester's script now finds 0 of 10.

**Test.** `test_a_prefills_hide_goes_with_two_sources_that_are_deleted_at_once`, on both databases.

**Cost and limit.** One more read for each deletion. If the gateway or the store also fails between that write and its look, the holder stays until retention.
