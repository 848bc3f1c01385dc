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

## An old disk after `enbanc up`

`up` gives the store new ports at each start, and deleted every record so that the nodes would believe them. That put the list back at the lowest version.
A disk from before the restart then had nothing later to adopt, and waited for a quorum of former disks that no longer knew they were any. The outside check, run by a model, found five nodes with no primary for 240 s, when it gave up.

| Option (only the last was built) | Verdict |
| --- | --- |
| Keep the records, and move by quorum | `up` could not start with most disks lost, nor after a move that only one disk had recorded |
| Keep the ports | Another program may have taken one |
| Let an old disk follow a majority that has no version | After a lone survivor's move, a disk that was given up could win an election with its abandoned timeline |
| **`up` writes the next version on every disk that has a record** | It holds all the disks under its lock, which is more than a quorum. No node's rule changes |

`test_a_disk_from_before_any_restart_of_a_directory_rejoins` fails without it.

## Limits

- A copy of a disk counts as that disk. With one real disk it makes a quorum, while its original and the third node serve.
- A folder with no readable record, such as e57d2b1's before its first start, believes its settings. Deleting the record is also how a lone survivor moves.
- After a record is deleted by hand, a disk from before that must be emptied.
- By reading: an old disk whose node `up` has by chance given the very port that it remembers stays with its former list, until `up` is started again.
