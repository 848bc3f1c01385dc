# A new roster hid a firm's silence for two more seconds

**Found by** the second core tester, a model, as two reads that showed `running` 4.8 s after a firm was cut, during a store failover.

**The trace.** The clients' record had been kept. The firm was cut at 0 s. The failover held up a change of weights until 2.7 s, and both sessions were accepted on that new roster at about 3.3 s.
The first roster's sessions were not affected. The stream said `paused` at 5.2 s, about 2 s after the coordinators took the roster up.

**Cause.** Each roster counted a firm's silence from the moment that it was loaded. The dead link stays open for 4 s, so the firm was seated, and seemed well. The failover only set the time.

**Fix.** A new roster starts from when each firm was last heard, whether its link is still open or not. So such a session is now refused by name.

**Test.** `test_a_new_roster_does_not_start_a_firms_silence_afresh`, which failed in both cases without the fix.

**Cost.** None. A firm that heartbeats and answers nothing still gets 2 s on a new roster, whose model it has yet to be asked for.
