# A gateway's wrong clock let a release take back a later Hide

**Found by** a masking tester, a model, as a lead from reading. A test then showed it.

**How it showed.** A Hide came between a release's arrival and its first read, at a gateway whose clock was fast or slow. The release took it back.

**Cause.** Each gateway timed choices by its own clock.

**Fix.** A request with choices reads the store's clock, and moves its times by the least that makes the two agree.

**Test.** `test_a_gateways_wrong_clock_does_not_put_a_hide_before_a_release` in `tests/store/test_choices.py`, which failed both ways without the fix.

**Cost.** One more read in such a request. An error that is shorter than that read goes unseen, and so does a step of the store's own clock, as at a failover between machines that disagree.

**Tried and dropped.** Nothing else was tried.
