# One wrong bit in the seal ended the check of `pg_xact`

**Found by** a tester of the store's fixes, a model.

**How it showed.** A standby had one wrong bit in the place that its seal names, and one in `pg_xact`. It passed its check and won an election, and a confirmed key was lost on all three nodes.

**Cause.** The seal has no checksum, and the spare was read only if the first did not parse. A place beyond the last checkpoint, or before the oldest log, is one that a sound node can have, and nothing is then checked.

**Fix.** If the two differ, the record must pass both, and is sealed again only after that. A crash between their two writes leaves two that are both right, so a difference alone is no damage.

**Test.** `test_a_wrong_place_in_one_seal_does_not_end_the_check` failed without it, with a place beyond the log and with one before it. With the tester's script the key now survives.

**Cost.** The log is read twice while they differ. Their format is unchanged.

**Tried and failed.** Nothing.
