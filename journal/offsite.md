# An archive off site, and going back

**Problem.** In a trial, the loss of all three machines cost the 49 drafts that were confirmed in the 23 s since the last backup. With nightly backups it would be a day's. A deletion could not be undone.
The aim was to lose at most 10 s. [Each node's own archive](archive.md) already had pgBackRest, so this is a second repository, which only the primary writes to.

## Ten seconds

pgBackRest archives whole files of 16 MB. 400 sessions fill one in 13 s, and a quiet store takes far longer.

| Option | Finding |
| --- | --- |
| End the file every 5 s, as `archive_timeout` does | 82 MB of log in 25 s in place of 31, and it would be the same with no load. The gigabyte that lets a standby return without a full copy would always last five minutes |
| `pg_receivewal` at the other site | Not built. It needs a machine there, and a bucket is none |
| Copy a node's own repository with rclone | Not built. It is a second tool, and still has only whole files |
| One new object for each round | Not built. That is 43,200 a day, and a quiet store's restore would fetch thousands in turn |
| **Push the unfinished file in parts**, and replace the last part until it has 256 kB | Chosen. The log does not grow, and a restore reads at most 64 |

`archive-push` takes any file, and encrypts it. One whose name starts with that of a file of log expires with that file, so parts need no code for that. They make the log take twice the room.

## Failovers

Each round commits first, and ships only the log before that commit. A replaced primary cannot commit, so the archive is one line of history with no lock or lease, and its newest history file names the timeline to restore.
With `synchronous_commit = local` on that connection, the test with two frozen standbys fails. The same commit dates the log, so a restore can name its moment even if nobody was writing.
A backup is not fenced like that, so it counts only if the newest history includes its end.

The danger after a disaster is three empty nodes with the old settings. `stanza-upgrade` would let a restored store go on in the same place, but so could a scratch copy beside the live store. So a place takes one store, and a restored one needs a new place.

## The key

| Option | Why not |
| --- | --- |
| A passphrase in `store.toml` | A second setting, whose only copies burn with the site |
| A random file in the authority's folder | The copy of that folder which was put in a safe last year lacks it |
| A public key on the nodes | pgBackRest has only a symmetric cipher, and must read its own catalogue |

It is derived from the root's private key with HKDF. Without that folder, every firm must join again anyway. The price is that the key changes only with the authority.

## Restoring

A scratch PostgreSQL replays the log, and the code that restores backups copies from it. Putting the files straight into a node would be quicker: they were back within 30 s of the 248 below.
But the copy gives a new era to versions of choices, migrates, repeats removals and fills any kind of store, and the election need not learn of a fourth kind of disk.

PostgreSQL takes a file that it cannot fetch for the end of the log, and opens. So the restore compares the place that it reached with the archive's end.
My first version let one unreadable part block every restore, even to an earlier moment.

## Undeleting

- A span of time cannot tell a wrong period's deletions from the one that a lawyer made in the same minute. So the period now notes its own, in `expiries`.
- A matter's choices go with its last session. If it was begun anew, the old Hides are added, and beat a newer release, which cannot have meant them. If it never went, it stays as it is.
- A Hide may come after the copy and go with the deletion. A tombstone for each matter would show that exactly, but would keep the digest of a label that anyone can guess.
  Each change takes the next of its user's versions, so the command counts them instead: one that no living scope accounts for holds the session back. That also happens, needlessly, if it was in another deleted matter.
- Backups took a missing tombstone for a stale store, so every scheduled one would have failed after an undeletion. `undeletions` has the lifted ones. I forgot it in records of removals, and the test found that.

## Measured

All on one shared 32-core machine, with MinIO on loopback. So no figure includes a real network's delay.

`python -m tests.replica.site_loss window`, at c50b81f, kills all three nodes while 400 sessions commit ten times a second. The load average was 50 to 120.

| The nodes die | Age of the first confirmed commit that was lost, s | Age of the moment that the command named, s |
| --- | --- | --- |
| At a random moment | 1.8, 0.0, 0.8, 0.4, 0.5 | 2.4, 0.5, 1.6, 1.3, 1.0 |
| Three commits after a failover | 4.1, 3.4, 5.7 | 5.1, 3.9, 6.6 |

With no fault, the archive was never more than 2.6 s behind. The same load, for 25 s twice each at cabe879, with a load average of 28 to 54, shows no cost beyond the noise:

| | Median commit, ms | 99th percentile, ms | Log, MB |
| --- | --- | --- | --- |
| Nothing off site | 10.9, 11.5 | 36, 70 | 31, 31 |
| Parts | 14.6, 9.9 | 54, 57 | 31, 32 |
| Only ending the file every 5 s | 11.0, 10.7 | 49, 65 | 82, 82 |

I had expected the ending of files to stall commits too. On loopback it did not.

`python -m tests.replica.site_loss large --tokens 90000000` restored 90 million tokens in 209,000 sessions, a database of 2.1 GB, into two store nodes in 248 s, at a load average of 30 to 85.
It took 10.5 GB of disk, and a run with 100 million was stopped at the 12 GB that were to hand. The bucket is frozen while that store fills, so the archive misses log, and it was whole again 26 s after the bucket woke.

`enbanc store undelete --expired` brought 2,000 sessions back into a replicated store in 95 s. It takes one at a time.

## Left

- Only MinIO and local folders were tried: no provider's bucket, and no NFS.
- The cipher is not authenticated, and nothing verifies the archive before a restore needs it.
- A backup copies whole pages, so it holds whatever deleted bytes their free space does.
- A restore tries an older backup if the newest cannot be unpacked. That worked in one trial, across two failovers, but no test covers it.
