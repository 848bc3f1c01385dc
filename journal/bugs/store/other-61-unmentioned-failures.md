# OTHER-61: a restore did not say that it had failed sessions

**Found by** a tester, a model, who attacked the fix of [LEAK-71](leak-71-waiting-after-a-restore.md).

**Cause.** That fix wrote the reason only into each session.

**Fix.** `store restore` prints their number.

**Test.** `test_a_restore_says_how_many_sessions_it_failed`, which fails without that line.
