# LOSS-1: one lost disk during a rewind lost confirmed data

**Found by** the store tester, a model.

**How it showed.** A former primary was being rewound when the new one lost its disk, and a laggard won. With two rewinds at once, an empty database
was created and then copied over the others.

**Cause.** Patroni rewound in place as soon as a log had diverged, with no regard to who else held its commits. A node in that state voted like one
that had never had data.

**Fix.** Patroni's `pg_rewind` now only reports the divergence. The node stops its database, asks the primary how far its log reaches, and then asks
the third node. Only if that has reached the same point does it write a `surplus` marker and rewind. Every confirmed commit is then on both others,
until the marker goes, which is before the node may confirm anything. So such a node votes as empty without counting as a lost disk, and one real
loss beside it still heals. Two nodes cannot both give up, since each asks the other's database after stopping its own.

Otherwise the node copies the primary's database beside its own, and can vote with its own until the copy is complete. The swap now survives a crash
between its two renames, which used to lose both folders. A `held` marker makes a folder that has lost its database vote as damaged, and a database
is created only beside nodes that never had one. A rewind that 0.2.0 left unfinished counts as damage, since nobody checked anything before it.

**Tests.** `tests/replica/test_rejoining.py`: `test_one_of_only_two_copies_is_not_rewound` (on 0.2.0's nodes a read went back in time) and
`test_a_disk_that_is_lost_during_a_rewind_heals_unaided` (on those it timed out). The model in `tests/replica/model.py` now has rewinds, interrupted
copies, power cuts and promotions that nobody follows, and also demands that three votes elect somebody. The present rules passed 60,000 schedules.
Those of 0.2.0 failed 914 of 3,000, and each old rule fails by itself. The model shares `election.py` with the store, but not the keeper's steps.

`test_a_rewind_whose_source_is_lost_is_given_up` stalled a rewind by editing a script that is gone, so it now suspends `pg_rewind` itself. It fails unless it has held one, for which it deposes up to five primaries.

**Cost.** A rewind restarts Patroni, about 2 s. With the third node down or over 5 s behind, a former primary copies the whole database, and if
the third is down, commits wait for that.

**Considered and dropped.** Counting a rewinding node as damaged is safe, but the model shows that one lost disk then waits for the operator.
Waiting for the third node before any rewind would stop commits for as long as that node is dead.
