# STOP-77: a store node whose certificate had expired never ended

**Found by** a model, from one failure of `test_a_node_stops_when_its_certificate_expires` on a busy machine.

**How it showed.** The node logged "the database does not say where its log ends" every second for good. Its PostgreSQL ran on, and no supervisor could start it again with a new certificate.

**Cause.** Since STOP-30, a stopping node asks its database where its log ends, and goes on asking while it hears no primary. It has stopped listening by then, so one slow answer is enough, and an expired certificate allows no second try.
The bound of 45 s applied only to a stop by signal.

**Fix.** Only a node that was asked to stop asks that. One that ends for a fault of its own never saved the answer anyway. The bound now covers every way of stopping.

**Tests.** `test_a_node_stops_though_its_database_stalls_as_its_certificate_expires` and `test_a_node_ends_after_a_fault_of_its_own_whatever_holds_it`. Both timed out without the fix.

**Cost.** None.

**Tried and failed,** to reproduce it: killing the other nodes first, and freezing the whole node across the expiry. A node that hears no other as it stops does not ask.

**Attacked** by another model, on real nodes under a writer: stops by four signals, expiry, revocation and a killed tether, some with PostgreSQL frozen. Every node ended, and nothing was lost.
