# The status says that others get answers from a hung firm that they ask nothing

**Mended later:** see [slow-drafts.md](../../slow-drafts.md#paused).

**Found by.** The model that mended [the hidden pause](../coordinators/wrong-new-pause-hidden-by-waiting-room.md).

**How it shows.** One coordinator waits for a hung model, and the others ask it nothing. `enbanc status` says that this one "gets no answer from" the firm, "though others do". It should say that sessions are paused and new ones refused. In the test it also offers `--forget` for the hung server.

**Cause.** `gateway/status/report.py` calls a firm silent only if every coordinator lacks it. To an idle one, heartbeats make it seem well. `Feeds.review`, which decides about pauses and refusals, allows for that.

**Test.** `test_a_coordinator_that_asks_a_hung_firm_nothing_is_not_said_to_get_answers` is expected to fail.

**Tried.** The report judged a firm only by the coordinators that report sessions of the roster, if any do. The test passed, and so did the other quick tests of `test_status.py`.
It was not kept, because nobody could test it further before the release, and it never ran on real processes. It also copies only half of the rule in `Feeds.review`: by the code, [a cut-off coordinator](../coordinators/stop-new-cut-off-coordinator-refuses-everybody.md) would make the report say that new sessions are refused when they are not.
