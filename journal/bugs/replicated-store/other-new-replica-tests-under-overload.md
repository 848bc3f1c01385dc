# Two tests of the replicated store failed on an overloaded machine

**Found by** a full run of the tests at a load of 100 to 190 on 32 cores.

**How it showed, and the causes.**

1. `test_a_cold_start_picks_the_only_disk_that_has_everything` found no receiver to freeze. The standby's disk had turned slow, so it was replacing its receiver with one behind the relay, as it should.
2. `test_one_of_only_two_copies_is_not_rewound` waited 120 s for three healthy nodes. The third had asked for nothing for 38 s, while a peer reported its disk stuck. It then waited the usual 20 s or less, and was copying the database when the time ran out.

**Fix.** For the first, `Trio.stop_intake` waits until there is a receiver to freeze, in every test that only freezes one. Nothing was changed for the second: the node was healing unaided, and only the end of its log was kept.

**Test.** Those tests, with the same limits.

**Cost.** None.

**A third, in another such run.** `test_two_nodes_that_lack_a_commit_wait_for_the_third` asked the nodes for their roles once, and one did not answer in time. It now asks until all three answer, and demands the same of that answer.
