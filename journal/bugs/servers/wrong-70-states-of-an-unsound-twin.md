# WRONG-70: a twin kept the states of a server that failed its probes

**Found** by a model that attacked [WRONG-35's fix](wrong-35-probes.md). A server computed wrong states from position 16 on, failed its full probes and exited. New sessions on the same prompts then borrowed those states from its twin's cache, and 8 of 8 were wrong.

**Cause.** Only a dispute made twins forget. A failed probe told nobody.

**Fix.** Before it exits, the process tells its twins, and waits up to 2 s for them to hang up. Each that has taken any state reads all its texts again. In case that word is lost, it is also kept in a file beside the key, and later processes repeat it in their greeting. The case then gave 0 of 16.

That did not reach a twin that was cut off, and a server that was killed before its next probes said nothing at all. So now **no state leaves until its model has passed all six probes after packing it.** A server that was killed in that window had left 2 of 8 later drafts wrong, and now leaves none. The word still matters for a fault that comes and goes, so coordinators also pass it on, in their echoes.

**Tests.** `test_no_twin_gets_states_from_a_server_that_would_fail_a_longer_probe` and `test_a_twin_drops_the_states_of_a_server_that_fails_its_probes`.

**Cost.** A pass that packs states ends with the full probes in place of the short one. That is every 0.15 s while linked twins keep copies, and after each slice of a prompt. On SmolLM2-135M-Instruct they take 36 ms of one thread's time, and the short one 11 ms (medians of 15, twice). Injected delays do not charge for either. After a failed probe, that firm's sessions pause while their texts are read.

**Rejected.** Forgetting whenever a twin is lost would undo the copies' purpose.

**Limits.** A fault that has gone again by the time of those probes leaves its states at the twin, unless word of a later failure or a dispute reaches it. A server of 0.4 neither probes first nor heeds the word.
