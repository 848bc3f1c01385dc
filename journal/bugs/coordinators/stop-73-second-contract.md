# STOP-73: a lawyer's second contract got no turn while her first wrote

**Found by** a model that attacked the fix for STOP-48 on a real cluster.

**How it showed.** Three contracts filled a firm. One of their lawyers sent another, which was the only waiter, and had no token in 100 s. From a fourth user it wrote after 30 s.

**Cause.** Waiters are ordered by what their user holds. Time was called on the longest session, whose user then held nothing, went before her, and took the room back.

**Fix.** A waiter ends the turns of those who then go behind it. If a user waits because of what she holds, time is called on her own sessions first, and they then no longer count against her.
Holding less than she asks for is free, so her short draft does not put her contract behind every newcomer.

**Tests.** `test_a_users_second_contract_gets_a_turn_while_her_first_writes`, the two after it, and `test_her_short_draft_does_not_put_her_contract_behind_every_newcomer`.
The tester's script was not kept. In one written from its description, her second contract had room after 27 s, and the other two never paused.
Its first token came 30 s later still, which is the longest that a server with parking lets those that write put off a long read.

**Considered and not done.** Giving the room to whomever it was made for lets one user with many contracts push the others out, one each turn.

**Cost.** Her second, longer text can go before another user's later first one. While her first is still being read, another's turn can end in vain, at most once in 30 s.
