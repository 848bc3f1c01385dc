# In a store outage, only one coordinator knew of a dispute

**Found by** the core tester, a model, as a lead.

**How it showed.** With real processes and a store that took no write, one coordinator caught two twins disagreeing. The other still had them seated two minutes later.
By the code, it could decide 512 tokens of each session with their lists, and commit those when the store returned. That commit was not run.

**Cause.** The store was the only path between coordinators.

**Fix.** While a dispute is unsaved, its coordinator sends `Accused` to each server four times a second, and the worker passes it to its other coordinators. They unseat that server, and save the dispute themselves, since its finder may die first. A server can accuse only itself.

At first they saved nothing, and believed the word for 2 s. With the finder killed in the outage, the other coordinator then seated the server again.

A tester, a model, then showed that a frozen or cut-off coordinator, saving late, undid `--trust`. So each dispute has a number, and the store keeps the numbers of those that are settled.
`test_a_coordinator_that_saves_late_does_not_undo_the_operators_trust` failed without that.
The tester's script for the cut-off one still reports the server as out. Requests were served, and it was back once the cut healed, with no further `--trust`: a coordinator that cannot read the store keeps it out for itself, and the status shows the worst view.

Not deciding during an outage was rejected: when the store returns, one coordinator may read it before the other has written.

**Test.** `test_every_coordinator_unseats_them_while_the_store_takes_no_write` fails without the fix. It also caught the first version leaving a stale reason in the status. `test_a_dispute_outlives_coordinators_that_die_in_an_outage` failed on that version.

**Cost.** One more message in protocol 4. Each `--trust` leaves an empty document for good.

**Still open.** If every coordinator dies before the store returns, the dispute is lost. That case of the test is expected to fail.
