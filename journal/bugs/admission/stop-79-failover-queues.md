# STOP-79: a failover of the store queued sessions on a cluster that had room

**Found by** a model that measured [what the fixes cost](../../cost-of-fixes.md). STOP-41's fix caused it.

**How it showed.** When the store's primary was killed under `peak`, 84 to 103 sessions passed through the queue, where 0.4.0 queued none.

**Cause.** 0.4.0 measured nothing across a gap of over 2 s between two reviews. STOP-41's fix measured any gap between commits of up to 5 s, since slow models have such gaps.
A failover's 3 s was then taken for the cluster's speed, and was by itself long enough to end the forecast's doubt.

**Fix.** Gaps of over 1 s measure nothing until they add up to 5 s, and are forgotten after 10 s without one. That also covers a pause in which the store can still be read.

**Tests.** `test_a_failover_queues_nobody_on_a_cluster_that_has_room` and `test_a_cluster_that_always_commits_seconds_apart_is_measured`.
With two firms, 60 sessions and steady arrivals, a killed primary queued 8 sessions in one run of two before the fix, and none in two runs after it. Under `peak`, three runs queued none.

**Cost.** A cluster that suddenly commits only every few seconds is believed 5 s later.
