# Fault tests that had been loosened

Found by the outside checker, a model, and listed again by the model that read the journal.

| Test | Was | Is |
| --- | --- | --- |
| The simulation's check of a failure for a cap | Allowed if the firm's generous server was not connected at some answer | Allowed only if none of the firm's servers, connected or not, last declared a cap that covers the vocabulary. That needed [the fix of WRONG-16](wrong-16-absent-server.md) |
| Sessions do not bounce back | The coordinator was never healed | It is first healed for 0, 1, 4 or 40 rounds, before each further fault |
| The engine wakes to hand over an unscored share | One idle alarm was allowed | The first alarm must hand it over, with rebalancing on. The engine now sets the alarm again when the last answer comes |
| The outside checker | Allowed a 429 for reads of the heavy user's sessions | Allows none, as before |

One old assertion was not restored. It had the first coordinator well and the others cut off, and demanded that nothing return for 20 rounds, because an idle coordinator then only seemed well.
Pings now prove it, and holding the sessions back would pause them for nothing. `test_they_return_only_once_it_has_proved_that_it_alone_hears_the_firm_and_then_stay` pins that case to the round.

Two engine tests followed the fixes. The one in which a low cap fails a session used a flat row, which is now a proven tie, so it uses a winner that no short list holds.
`test_every_session_ends` reopens a session that rests, as a coordinator does, and then demands one of the same endings as before.

A seed did not fix a run of the simulation, since sessions' ids were random and choose their homes. They now come from the seed, and `test_a_seed_fixes_a_run` compares two processes.
