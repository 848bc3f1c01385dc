# A blank sector of `pg_xact` won an election

**Found by** the second store tester, a model.

**How it showed.** After a power cut, the node with the longest log had 512 zero bytes in PostgreSQL's record of which transactions committed. It was elected: 22 of 25 keys were gone, a revoked one worked, and `store status` exited with 0.

**Cause.** That record has no checksums, and zero means that a transaction never committed. The check of the pages did not read it.

**Fix.** The log has checksums and names every commit. At each check `replica/outcomes.py` leaves a seal: a digest of the commits before the last checkpoint, and that checkpoint's place in the log.
The next check reads the log from there with `pg_walinspect`. The record must hold every commit that the log names before the newest checkpoint, and without the named ones it must match the seal.
That finds a blank of any length and a wrong bit in either direction, however the node had stopped. The seal is in the database's folder, so a copy or a rewind brings the seal of its own history.

**Test.** `tests/replica/test_blank_outcomes.py`. A long blank, a short one whose row nobody has read, and a single bit each lose the election. A bit that is flipped during a clean stop is found, and the same stop without it condemns nobody.
Commits, rollbacks and subtransactions are each found changed, both before and after they are sealed. The single bit and the clean stop failed with the first fix, below, and the short blank was its expected failure.

**Cost.** Each check reads `pg_xact`, at most about 50 MB, and the log since the checkpoint before the last check. On a loaded machine 5.1 MB of log, from 20 s of 20 sessions, took 0.06 s. A whole gigabyte was not timed.

**Tried and dropped.** The first fix judged blanks by their length: a crash leaves at most one for each connection, so 1,024 were damage, and fewer if one of their rows could still be seen. It missed short blanks and wrong bits,
and [once condemned a sound disk](stop-new-sound-outcomes-condemned.md). Comparing the candidates' records was only considered: two voters make no majority, and a former primary's outcomes may rightly differ.
So was `track_commit_timestamp`, which has no checksums either.

Two ways round the seal, [a missing file and a hidden extension](loss-new-outcomes-unchecked.md), were closed later.

**A log that cannot be read.** A node that could not read the log since its seal took its record on trust, and sealed it again. So a wrong bit won an election if one sector of old log was bad too, and a copy took over its source's wrong bit for good.
Now a copy is checked, and sealed, against its source's log before it is used. A wrong one counts as a bad page of the source. A node whose log since its seal has a bad record is damaged. A missing file counted too, [which condemned sound nodes](loss-new-recycled-log-condemned.md) and was undone.
`test_the_longest_log_does_not_win_if_the_log_that_could_expose_it_is_damaged` and `test_a_copy_does_not_take_over_a_wrong_outcome` failed without that.
It costs a copy one reading of that log, and a node whose old log alone is bad now copies the database.

**A lost seal.** One missing or blank file was enough to end the check, so the seal is now written twice, and either copy serves. An older seal vouches as well as a newer one, so nothing new is condemned.
The cases `the seal` and `the seal's content` of `test_a_record_that_nothing_vouches_for_is_not_trusted` failed without that. It costs each check one more small flush. It only narrows the gap below.

**Left open.** A node that has neither copy of its seal, or lacks a file of the log since, takes its record on trust and seals that. A standby with a slow disk puts its checks off, and can get so far. Those two cases of `test_a_record_that_nothing_vouches_for_is_not_trusted` are expected failures.
Condemning a node for missing log was built, and [failed](loss-new-recycled-log-condemned.md): it condemned sound nodes, and tokens were lost. It covered only log that a sound node was thought to keep. Condemning for any gap was not built, since one large restore could condemn all three.
Nor was condemning a node with no seal: every new or upgraded database begins without one.
Damage on a running primary acts until the next check, as [a blank page does](loss-7-blank-page.md).

**Blank log passed for missing log.** That undoing counted only two of PostgreSQL's errors as damage. A tester, a model, blanked a sector at a record's start, or the page that the seal points to, and a sector of `pg_xact`. That disk won, and 20 confirmed keys were gone. Now every unreadable record in a file that exists is damage, which is the tester's own proposal. [A file that is cut short](loss-new-short-log.md) was added later. The case `at the seal` of `test_the_longest_log_does_not_win_if_the_log_that_could_expose_it_is_damaged` failed without it. From the same tester's reading, a rewind now stops if its source's `CHECKPOINT` fails, which `test_no_rewind_begins_if_its_source_cannot_make_a_checkpoint` shows on real nodes. It failed with that fix taken out.
