# WRONG-13: one request had two rosters

**Found by** the record and clients testers, both models.

**How it showed.** An answer's choices came from two rosters. A waiting request went to a removed firm, and one that waited through the adoption of a template ran without it.

**Cause.** Each session read the roster afresh, the write did not always check it, and the choice between a prompt and messages was made once.

**Fix.** A request is drawn up for one roster and one date. Every write requires that roster to be current. Otherwise its sessions are erased, and it is rendered and started again.

**Test.** `test_choices_that_a_new_roster_overtakes_all_get_it` in `tests/gateway/test_late_writes.py`, which failed without the fix. `test_a_waiting_chat_request_gets_the_new_rosters_template` in `tests/gateway/test_openai.py` failed when the choice between a prompt and messages was made only once.

**Cost.** Sessions that were started before the change are written twice.

**Tried and dropped.** Nothing else was tried.
