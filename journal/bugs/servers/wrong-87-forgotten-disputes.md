# WRONG-87: a twin that was away never heard of a dispute that the store lacked

**Found** as a lead by a model that attacked [WRONG-73's fix](../coordinators/wrong-73-missed-dispute.md), and reproduced by another. One of three linked servers was frozen during a dispute. The dispute was then taken out of the store, as a restore of an earlier backup would, and the coordinator and both parties restarted. 2 of 9 later drafts borrowed wrong states from the third. With the dispute left as 0.4.0 saves it, 1 of 9 did. Neither a restore nor 0.4.0 itself was run.

**Cause.** Once those processes had ended, only the list in a server's tenure remembered a dispute, and 0.4.0 has no such list.

**Fix.** Each server that is told of a dispute [keeps it on disk](wrong-86-lists-of-an-absent-firm.md), as it does a failed probe. A coordinator that starts also takes the number of every open or settled dispute from the documents that both releases write. Both cases then gave 0 of 9.

**Tests.** `test_a_servers_next_process_repeats_a_doubt_before_it_is_seated`, and the two cases of 0.4 in `test_a_twin_that_missed_a_dispute_drops_what_it_took`. They failed without the fix.

**Cost.** One more read when a coordinator starts.

**Limits.** After such a restore, a twin that returns before any server that was present hears nothing until then. The restore also ends the dispute itself, so a faulty process that still runs is seated until it is caught again. That was [mended later](../../lasting-disputes.md).
