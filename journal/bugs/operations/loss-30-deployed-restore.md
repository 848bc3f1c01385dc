# LOSS-30: installed as the manual says, nobody could restore

**Found by** a model that tested 988ffa1c as an ordinary user. Every test had run the nodes as root, which changes to `postgres`.

**How it showed.** `store restore` failed for the nodes' user and for root. Lost rows stayed lost, and the status said that the archive lacked them.

**Causes.** `pgbackrest restore` clears a spool folder that Debian closes to all but `postgres`. Root's programs got leave to read others' files only if they could not see the archive's top folder. A repair took any failure for "no copy there".

**Fix.** The spool is private, like the locks. The trial for that leave looks at a file inside the repository. A backup that gives no copy is left out, and the search goes on from an older one. If rows are then missing, the repair has failed, and `--write-off` is refused.

**Tests.** `test_an_ordinary_user_masks_backs_up_repairs_and_restores` runs the programs as `nobody` in a mount namespace built from the shipped units; systemd itself is not run. `test_rows_are_not_written_off_while_the_archive_cannot_be_searched`.

**Cost.** To write rows off beside an archive that is broken for good, the operator first deletes it.
