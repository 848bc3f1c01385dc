# STOP-51: a full disk cancelled living waiters

**Found.** A tester (a model) filled the store's disk for over a minute.

**Cause.** Silence was counted in reads, which still worked, while no gateway could write its beat.

**Fix.** Every gateway always beats, and counts another's silence only after a beat of its own was saved.

**Tests.** `test_a_store_that_takes_no_writes_makes_no_gateway_dead`.

**Cost.** Two small writes a second for each gateway, even an idle one.
