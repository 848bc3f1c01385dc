# STOP-66: bulk work kept a firm's room while a lawyer awaited it

**Found** by a model that tested the cluster. A lawyer had no token for 31 s while a `flex` session of 12,000 tokens wrote 431.

**Cause.** The gate counted her as running, and the coordinator's admission knew nothing of bulk work.

**Fix.** A lawyer who awaits room sends bulk work back, like one in the queue. At coordinators and servers, bulk work gets room last and ends no turn (`Claim.bulk`). Without that it would return and push her out.

**Tests.** `test_bulk_work_gets_nothing_while_a_lawyer_awaits_a_firms_room` and `test_bulk_work_ends_no_turn_and_gets_room_after_the_lawyers`. In the tester's case she finished in 3 s, with one coordinator and with three.

**Cost.** Bulk work that does not fit waits until room comes free by itself. Coordinators do not know of floods, and servers of 0.4.0 ignore `Claim.bulk`. In those cases bulk work can end a lawyer's turn, and is then sent back.
