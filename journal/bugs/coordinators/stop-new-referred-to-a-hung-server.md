# Sessions stayed at a hung server although a sound twin disclosed enough

**Found by** the engine tester, a model.

**How it showed.** A firm had caps of 128, 128 and 64, and the first server hung. Up to 3 of 12 sessions with `k` 100 stayed paused.

**Cause.** Their copies were at the low cap, which referred them to a server that discloses more. The hung home still counted as such a one, so nothing moved.

**Fix.** A referral chooses among the servers that are not hung. The lesser twins are asked again when a server is found hung, so the referral is then repeated.

**Test.** `test_no_session_is_referred_to_a_hung_server_while_a_twin_discloses_enough`, which failed without the fix. In the tester's script all 24 sessions went on.

**Cost.** None. Such a session still waits the 4 s that it takes to find a server hung.

**Tried and dropped.** Nothing else was tried.
