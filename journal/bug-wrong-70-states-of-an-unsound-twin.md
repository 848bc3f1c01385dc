# WRONG-70: a twin kept the states of a server that failed its probes

**Found** by a model that attacked [WRONG-35's fix](bug-wrong-35-probes.md). A server computed wrong states from position 16 on, failed its full probes and exited. New sessions on the same prompts then borrowed those states from its twin's cache, and 8 of 8 were wrong.

**Cause.** Only a dispute made twins forget. A failed probe told nobody.

**Fix.** Before it exits, the process tells its twins, and waits up to 2 s for them to hang up. Each that has taken any state reads all its texts again. In case that word is lost, it is also kept in a file beside the key, and later processes repeat it in their greeting. The case then gave 0 of 16.

**Test.** `test_a_twin_drops_the_states_of_a_server_that_fails_its_probes`.

**Cost.** That firm's sessions pause while their texts are read.

**Rejected.** Forgetting whenever a twin is lost would undo the copies' purpose. The full probes before every parcel would follow nearly every pass.

**Limits.** A twin that is cut off from the server at that moment uses its states until they are linked again. One of 0.4 ignores the word.
