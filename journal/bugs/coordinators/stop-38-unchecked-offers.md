# STOP-38: `rosters add` seated a server that was bound to be refused

**Found** by a model that followed the runbook. A firm came back on a machine that rounds differently, was added, and all new drafts got 503.

**Cause.** Probes were compared only for rosters in use, and an offer that was never compared counted as good.

**Fix.** Every offer is compared with the store, and is listed only once it has passed. That comparison writes nothing, so a model is still pinned only when a roster first uses it.

**Test.** `test_a_model_of_no_present_roster_is_still_held_to_its_first_probes`.

**Cost.** One or two reads of the store for each such offer, at each connection.
