# STOP-43: a contract that awaited room stopped every short draft

**Found** by a model that tested the core. Short drafts stood for 90 s, shown as `running`, though all fitted.

**Cause.** Nothing passed a session that did not fit, and every turn that was over ended for it, even if that freed too little.

**Fix.** Turns end only if that lets the first waiter in. Until then others *borrow* room: they have no turn of their own, so they cannot starve it. Between coordinators the server decides, from `Claim.lasting`, and answers with `Lease.suffices` and `Lease.loan`. A session that awaits room in mid-text now shows a place.

**Tests.** `tests/engine/test_passing.py`, with one to three coordinators. In the first case no draft stood at all.

**Cost.** A waiter also waits for each borrower's first token. Sessions no longer start strictly in order where room is short.

**Left.** Servers of 0.4.0 end turns as before. I did not bound a contract's turn, since it might have to be read again.
