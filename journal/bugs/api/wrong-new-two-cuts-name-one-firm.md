# With two coordinators cut off from different firms, all sessions named the same one

**Found by.** The core tester, a model.

**How it showed.** One coordinator lost firm-00 and the other firm-01. All eight sessions named one firm, which answered the coordinator of half of them.

**Cause.** A gateway kept one list for each roster: the shortest of the coordinators' lists, and of equals the first.

**Fix.** It keeps every list that does not contain a shorter one. A read of a session names those of these firms that its owner lacks.

**Test.** `test_a_read_names_the_firm_that_its_own_coordinator_lacks` and `test_a_firm_is_named_if_its_return_is_among_the_least_that_some_coordinator_needs` failed without the fix. In the tester's case each session now names its own firm.

**Cost.** None known.

**[Mended later](../../slow-drafts.md#paused).** A stream does not know its session's owner, so it names both firms. The return of either resumes the session. `test_a_stream_names_only_the_firm_that_its_own_coordinator_lacks` is expected to fail.
No fix for that was tried. Two were thought over and dropped: the owner at the stream's start goes stale in a takeover, and a coordinator that lists its waiting sessions would, without the store, list those that run elsewhere.
