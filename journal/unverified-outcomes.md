# A record of transactions that cannot be checked

**Problem.** [The check of `pg_xact`](bugs/replicated-store/loss-new-blank-outcomes.md) had two verdicts, and gave "sound" whenever it could not tell: with both seals lost, with a file of log missing,
or with a seal at a record where PostgreSQL [cannot begin to read](bugs/replicated-store/loss-new-log-of-wrong-timeline.md). It then sealed the record afresh, so a wrong bit could win an election, and was never found.

| Option | Why not |
| --- | --- |
| Count the node as damaged | [Built once, and undone](bugs/replicated-store/loss-new-recycled-log-condemned.md). A sound node then counts as a lost disk, and 75 of 1,182 confirmed tokens went with one old disk beside it |
| Keep its vote, and make it copy before it leads | Not built. If its log is the longest, nobody may lead, so there is nothing to copy. A gigabyte of log between two checks, as in a restore, or an upgrade from 0.2.0, leaves all three so |
| The same, and let the longer of the other two win | Not built. Its tail may be unconfirmed, or may be what an old disk lacks, and no vote shows which |
| Let another node replay its log, and lead | Not built. It is right, but needs a standby to follow a standby during an election |

**Choice.** A seal describes a history, not a disk, so any node's seal can check any other's record. Nodes publish theirs in their status.
A node that cannot check drops its seals, which makes the doubt outlast a restart, and holds back its claim to office. The rule of elections is unchanged, since a late claim looks like a slow network. It then compares:

| The other's seal | Agrees | Disagrees |
| --- | --- | --- |
| Verified, and on this node's history | Verified | Damaged, so it copies again |
| In doubt, but from another disk | Verified: two disks do not share a wrong bit | Nothing. The other two may still agree, and then the first row applies |
| In doubt, and copied from the same record | Nothing | Nothing |

So three nodes that all lack seals settle it by majority, with no copy and no operator. A seal names its database and timeline, so that one of a diverged history condemns nobody.
A new database is trusted by the marker that `enbanc store trust` writes. That command is the way out when nothing can be compared, and the status and the log name it.

**Tests.** `tests/replica/test_unverified.py`: the longest log with a wrong bit loses, whether it alone or all three lack seals, and a lone survivor waits for the operator. `test_upgrade.py` now demands that all three end up verified.

**Left.** A database of 0.2.0 has no extension with which to read its log until a newer primary creates one. Its first election is therefore unchecked, as every one of 0.2.0 was, and the comparison follows it.
A node whose seal lapses while it is in office stays there while it compares. A node without PostgreSQL's contrib modules, which used to log an error and go on, no longer leads.
