# Moving the store takes a quorum of its disks

**Problem.** A model that reviewed 7643cdd doubted [its guard](store-procedures-check.md#an-edited-list-made-a-second-store), which held only a node that kept its address.
It was right. On real processes, one standby's disk was started at a new address beside two empty nodes. The first trial had **two primaries**, and the old one still confirmed commits.

The cause was that a node decided alone, from its settings, whether the store had moved. To one node, a move of all and a move of one look the same.

| Option | Verdict |
| --- | --- |
| More rules about which edits are allowed | None can tell those two apart |
| Ask the former addresses | Silence may be a partition |
| A command or flag that declares a move | The documented procedure would stop working, and the operator can be wrong |
| Refuse elections in which most voters are empty | It forbids the recovery from two lost disks |
| Wait for every former disk | A store with one dead machine could not move |
| **Wait for a quorum of the former disks** | Chosen, and the only one built |

A disk records its own address with its members. Under another list, its node publishes both and takes no seat in etcd. Once such nodes are a quorum of the newest members that any of them knows,
those left behind can confirm nothing. The new list then becomes a later version of the members, and spreads like any other.

My first plan let a node follow any peer that had the new list on its disk. On paper, one node could then move *back*, to a disk that had been left behind. The version prevents that.

7643cdd's rule stays, but safety no longer rests on it. It keeps a node in service that gets its new list early.

The seeded model of elections has no settings, so it could not have found this. `test_members.py` has the trial, and `test_membership.py` tries other lists on the real rules.

## Limits

- A copy of a disk counts as that disk. With one real disk it makes a quorum, while its original and the third node serve.
- A folder with no readable record, such as e57d2b1's before its first start, believes its settings. Deleting the record is also how a lone survivor moves.
