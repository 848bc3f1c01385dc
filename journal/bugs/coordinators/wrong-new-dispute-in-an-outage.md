# In a store outage, only one coordinator knew of a dispute

**Found by** the core tester, a model, as a lead.

**How it showed.** With real processes and a store that took no write, one coordinator caught two twins disagreeing. The other still had them seated two minutes later.
By the code, it could decide 512 tokens of each session with their lists, and commit those when the store returned. That commit was not run.

**Cause.** The store was the only path between coordinators.

**Fix.** While a dispute is unsaved, its coordinator sends `Accused` to the servers, and each passes it to its other coordinators. They unseat that server, and save the dispute themselves, since its finder may die first.

At first they saved nothing, and believed the word for 2 s. With the finder killed in the outage, the other coordinator then seated the server again.

A tester, a model, then showed that a frozen or cut-off coordinator, saving late, undid `--trust`. So each dispute has a number, and the store keeps the numbers of those that are settled.
`test_a_coordinator_that_saves_late_does_not_undo_the_operators_trust` failed without that. Its case that trusts only one server can pass without it.
At first the store kept only one number for a server, so with two finders a late save of the other undid `--trust`. It now keeps all: `test_trust_settles_every_dispute_that_was_saved` failed before. A dispute that reaches the store for the first time after `--trust` still takes the server out, since the operator has not seen it.
The tester's script for the cut-off one still reports the server as out. Requests were served, and it was back once the cut healed, with no further `--trust`: a coordinator that cannot read the store keeps it out for itself, and the status shows the worst view.

Not deciding during an outage was rejected: when the store returns, one coordinator may read it before the other has written.

**Test.** `test_every_coordinator_unseats_them_while_the_store_takes_no_write` fails without the fix. It also caught the first version leaving a stale reason in the status. `test_a_dispute_outlives_coordinators_that_die_in_an_outage` failed on that version.

**Cost.** Two more messages in protocol 4, and a field in `Hello`. Each `--trust` leaves an empty document for good. A worker syncs one small file for each dispute, on its event loop.

## When every coordinator dies

**How it showed.** With all coordinators killed before the store returned, a restarted one seated the disputed server.

**Fix.** The firm's servers hold the dispute until a coordinator says `Recorded`, in memory and as a file in the identity folder, and list it in `Hello`, so that they are not seated first.
The finder tells them at once, and not at its next quarter of a second. It tells all of the firm's servers, since a disputed one may have left. So a server can now accuse its twins, whose numbers it could claim anyway.
A coordinator no longer ignores word of a server that it has out already: the operator may have settled that earlier dispute meanwhile.

**Tests.** The second case of `test_a_dispute_outlives_coordinators_that_die_in_an_outage` now kills the server too, and failed without the fix. `tests/coordinator/test_vetting.py` has the smaller cases, and each failed with its own part of the fix undone.
The case in which all coordinators die failed when `Hello`'s list was ignored, and the one that kills the server too when its files were not read.

**What remains.** A finder that dies before its word has reached the store or any server of the firm. Only a disk of its own could help, and a coordinator keeps nothing there. A disk would only shorten that time: a finder can die before any write, and then leaves the same behind as if it had died before the second answer came. So this is a limit, with no test, and [the manual](../../../docs/scheduling.md#servers-that-disagree) states it.
