# A session that waited for a silent firm showed `running`

**Found by.** The core and record testers, both models.

**How it showed.** Once another coordinator had sessions of a newer roster, reads named no firm. The record had 13 more such reads: 12 just after a gateway's own cut had healed, and one in a failover.

**Cause.** A gateway believed whichever busy coordinator missed the fewest firms, even one that asked that firm nothing.
The 13 were traced by reading only. A gateway that hears no coordinator named nobody, and it served again as soon as it had the store. A coordinator that has just started calls no firm silent for 2 s.

**Fix.** Only coordinators with sessions of that roster count. A firm stays silent until one of them has it. After a cut, a gateway stays `isolated` until it hears a coordinator, for at most 2 s more.
A firm that the busy coordinators all miss now also refuses new sessions, which an idle coordinator used to accept.

The late `paused` of the outside check had been mended earlier; see [outside-check.md](../../outside-check.md).

**Test.** Three tests at the end of `tests/wire/test_feeds.py`, and `test_after_a_cut_it_waits_a_while_to_learn_which_sessions_are_paused`. Each of the four changes was undone in turn, and its own test failed.
Two later reads had [another cause](wrong-new-silence-restarts-with-a-roster.md).

**Cost.** Up to 2 s more of 503 at a gateway that had lost the store and every coordinator.
