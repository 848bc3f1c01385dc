# OTHER-47: a stopped store blamed its nodes

**Found by** a model, which suspected that `store backup` fails on a store that has stopped writes. Another tried it on real nodes.

**How it showed.** `backup` and `check` said "too few store nodes answered (cannot execute nextval() in a read-only transaction)".

**Cause.** The barrier fails there [by design](loss-34-unshipped-and-unverified.md), since the disks may be old. Nothing is lost: the earlier backup stayed as it was, and a restore from a node's `data_dir` had the last commit, with the node running or stopped.

**Fix.** The error says that the store has made itself read-only, and points to `store status`.

**Test.** `test_old_disks_confirm_nothing_before_the_archive_has_been_read`.
