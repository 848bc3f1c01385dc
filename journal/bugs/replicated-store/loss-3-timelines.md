# LOSS-3: timeline numbers were reused

**Found by** the store tester, a model.

**How it showed.** A node was promoted twice with nobody following, and then ran without its disk. The others went on with a lower number. When the
disk came back it had the highest timeline, and won.

**Cause.** PostgreSQL takes the first number for which it has no history file. Only the absent disk knew of the higher ones.

**Fix.** A recess names its winner's number. A node votes only once it has promised that number to that recess, on its disk, and calls another recess
if it knows of one as high. So two disks know of a number before it is used. The winner leaves empty history files for the numbers that it must skip.
The promise is a file's name, which needs no free block. Without one, a node goes by its history files, so the folders of 0.2.0 need no conversion.

**Test.** `test_a_timeline_that_nobody_followed_keeps_its_number` in `tests/replica/test_rejoining.py`, which failed on 0.2.0's nodes, and the model.
That finds a shared number at once under the old rule, but a lost commit in only 7 of 40,000 schedules, so it checks the numbers.
With promises, the rule that waits for an absent appointee matters only beside a node of 0.2.0. The rewritten model at first had no such nodes, and the store
tester showed that it passed without that rule, where the earlier model had failed 159 of 3,000 schedules. So it now also plays upgrades, in which
each node makes no promise and takes the next number until it is upgraded. Without the rule, 64 of 1,000 of these fail (63 on a shared number, one on
a lost commit), which a test demands; with it, 30,000 passed. They model only 0.2.0's numbering, not its rewinds. A number that only a lost disk knew
may be reused in them, and an old disk comes back only if all its log was confirmed, as in the earlier model: the rest is this bug, which 0.2.0 has.

**That rule is gone.** It cost a third vote, in every later release, whenever a new primary failed before a standby had followed it. Without it the model passed 100,000 schedules,
and still failed 206 of 3,000 with nodes of 0.2.0 among them, one by a lost commit. So an upgrade from 0.2.0 now stops all three nodes, and the model's upgrades went with the rule.
At first only the manual said so, and an operator who followed the earlier manual could have lost a commit. Now a node that hears a peer with no promise in its status takes no seat in etcd,
or gives its seat up, and the log and `store status` say why. A node that starts must hear both others, so no mixed electorate forms. Withholding only the vote was considered, but a node that
stopped hearing the old one would then vote beside it. `test_no_node_serves_beside_one_of_0_2_0` upgrades one at a time under load, and then starts the old program by mistake.

**Cost.** One flush on each voter, while Patroni is still leaving the old primary. A node whose disk takes no write at all cannot vote.

**Considered and dropped.** Giving each node its own numbers makes them unique, but does not order them.
