# LEAK-75: deleting two sources at once stranded a prefill's holder

**Found by** a model that attacked the fix for LEAK-64.

**How it showed.** She deleted both sources of a prefill in parallel. Its holder stayed, and with it their matter's releases, so a new matter with that label sent a name (10 of 10).

**Cause.** Each deletion looked before either had written, saw the other source, and spared the holder.

**Fix.** A deletion looks again after its write, for holders that were kept for it and have no source left. The later of two sees both gone. The tester's script now finds 0 of 10.
In case the gateway or the store fails between that write and its look, retention's round also erases each holder whose sources all have tombstones, if one was a draft that did not expire. A holder with no matter [keeps no matter alive](leak-80-holders-outlive-drafts.md) meanwhile.

**Tests.** `test_a_prefills_hide_goes_with_two_sources_that_are_deleted_at_once` and `test_a_holder_that_a_fault_strands_goes_unaided`, on both databases.

**Cost.** One more read for each deletion, and one a minute at each gateway. After such a fault the holder stays for about a minute.
