# STOP-73: a lawyer's second contract gets no turn while her first writes

**Found by** a model that attacked the fix for STOP-48 on a real cluster.

**How it showed.** Three contracts filled a firm. One of their lawyers sent another, which was the only waiter, and had no token in 100 s. From a fourth user it wrote after 30 s.

**Cause,** from reading. Waiters are ordered by what their user holds. Whoever gives way then holds nothing, goes before her, and takes the room back.

**Partly fixed.** The tester's script still shows it. Holding less than she asks for is now free, so her short draft no longer puts her contract behind every newcomer (`test_her_short_draft_does_not_put_her_contract_behind_every_newcomer`).

**Test.** `test_a_users_second_contract_gets_a_turn_while_her_first_writes` has a case that is expected to fail.

**Cost.** Her second, longer text can go before another user's later first one.
