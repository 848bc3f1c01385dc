# In a store outage, only one coordinator knew of a dispute

**Found by** the core tester, a model, as a lead.

**How it showed.** With real processes and a store that took no write, one coordinator caught two twins disagreeing. The other still had them seated two minutes later.
By the code, it could decide 512 tokens of each session with their lists, and commit those when the store returned. That commit was not run.

**Cause.** The store was the only path between coordinators.

**Fix.** While a dispute is unsaved, its coordinator sends `Accused` to each server four times a second, and the worker passes it to its other coordinators. They unseat that server until they have read the store 2 s after the last such word. By then the dispute is there.
They save nothing themselves, so a late word cannot undo `--trust`. A server can accuse only itself.

Not deciding during an outage was rejected: when the store returns, one coordinator may read it before the other has written.

**Test.** `test_every_coordinator_unseats_them_while_the_store_takes_no_write` fails without the fix. It also caught the first version leaving a stale reason in the status.

**Cost.** One more message in protocol 4. A coordinator that dies before the store returns still takes its dispute with it. If it loses the server or stands still for 2 s while the others can read the store, they seat that server until it has written or speaks again.
