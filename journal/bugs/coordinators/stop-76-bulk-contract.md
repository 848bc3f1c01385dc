# STOP-76: a bulk contract starved behind later, shorter bulk work

**Found by** a model that attacked the fix for STOP-66 on a real cluster.

**How it showed.** With no lawyer present, a bulk contract of 17,000 tokens stood first in line for all 66 s that were watched, while dozens of later lines ended.

**Cause.** Since STOP-66's fix, a bulk waiter made nobody give way, not even bulk work that borrowed its room.

**Fix.** A waiter ends the turns of those who then go behind it, as for STOP-73. So while no lawyer awaits room, bulk work takes turns with bulk work.
Between coordinators a server says so in `Lease.bulk_opening`. That leaves the lawyers' opening as it was, so they need not ask for room because bulk work waits.
A coordinator keeps bulk work's ticket and its rest between turns apart from the lawyers'.

**Tests.** `test_short_bulk_work_that_never_stops_coming_does_not_starve_a_bulk_contract`, with one to three coordinators, and `test_bulk_contracts_take_turns_and_no_lawyer_waits_for_that`.
The tester's script was not kept. In one written from its description, with three coordinators, the contract had no token in 70 s before the fix and began after 25 s with it.

**Cost.** A lease has one more optional field. Bulk contracts that take turns may be read again, as lawyers' are. At a server of 0.4.0, bulk work presses like a lawyer, as before.
