# No single object off site bars every restore

LOSS-65. A model that was testing 15a38c7f found it.

**How it showed.** Every node was lost under a clean status. One bit had flipped in a history of timelines, a file of 112 bytes, or the file was gone. The restore refused the archive's end, and also a moment that needed nothing from that file.

## Each kind of object

The history was the one that was reported. Going through a real archive showed three more.

| Object | With it bad or missing, at 15a38c7f | Now |
| --- | --- | --- |
| `archive.info` | pgBackRest reads its copy | The same |
| `backup.info` | **No restore.** pgBackRest keeps a copy, but enbanc read only the original | The copy is read |
| The newest history | **No restore** | It is shipped twice, and either will do |
| An earlier history | Not needed | PostgreSQL is kept from fetching any |
| A backup's manifest, its data, or the log written during it | An older backup is used, but **a place has only one for its first day** | The primary takes another whenever the place has fewer than two sound ones |
| The file of log just after the backups | **The refusal named a moment that `--at` then refused,** if no commit lay between a backup's end and that file | It names the backup's end, and `--at` gives that |
| Any later file of log, or a part | The end is refused, and `--at` gives the last moment before it | The same |

The rows for `backup.info` and the single backup are from reading the old code. The last but one was found by the new test, after I thought that the work was done. PostgreSQL stops at a time only once it has seen a later commit, so that restore goes by the backup's place in the log.

The cipher is not authenticated. But in its mode one changed bit turns 16 bytes into noise, which is all printable about once in seven million times. So a small file counts as sound if it deciphers to plain text.

## Options for the history

| Option | Verdict |
| --- | --- |
| A second copy | Chosen. It costs one more small request every 20 s |
| Let `--at` use an earlier history | Not built. It loses everything since the last failover, and nothing is left once the backups from before that have expired |
| Rebuild it from the record that ends a recovery | Not built. It would also serve an archive that only an earlier release has written, but that record is not always at the fork |

A copy is not enough by itself, since PostgreSQL fetches the original through pgBackRest, and would take noise for a history. The restore now hands it the text that it has vetted.

## Cost and limits

A new place takes two backups at once, and so twice the first upload. Later, three are taken in each period anyway.
A place that only an earlier release has written has no copy until an upgraded primary ships to it.
The log has one copy off site. The primary ships a missing file again within 20 s, and a rotten one when it reads the archive back.

**Tests.** tests/replica/test_single_objects.py.
