# WRONG-81: a twin that heard late passed a convicted server's states on

**Found** by a model that delayed one of four linked servers' link to the coordinator by 0.7 s. Another server dropped its states at the dispute, and took them afresh from the late one. Drafts that began 12 s after the hearing were wrong, in 2 of 3 runs.

**Cause.** [WRONG-76's fix](wrong-76-states-of-the-accused.md) shunned only the accused, and a parcel did not say what its sender knew.

**Fix.** Twins tell each other of every [doubt](../coordinators/wrong-80-scores-from-a-twins-states.md), so they soon have the same set. A parcel has a stamp of its sender's set, and is taken only by a server with the same. That also refuses one that was under way. The server that a doubt names gives nothing for a minute, which covers a twin that had no lane when it heard.

**Tests.** `test_nothing_is_taken_from_an_accused_twin_or_one_that_has_not_heard`, `test_an_accused_server_gives_nothing_from_a_silent_coordinators_mirror` and `test_a_doubt_that_one_server_has_heard_reaches_its_twins_and_their_coordinator`.

**Cost.** After a failed probe too, that server's texts are read twice for a minute. A firm that has had a doubt takes no states from its servers of 0.4, which send no stamp.

**Rejected.** Shunning every twin for a minute leaves out a server that starts meanwhile, unless every start pays that minute.
