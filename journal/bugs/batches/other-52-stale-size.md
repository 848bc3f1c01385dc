# OTHER-52: a file's `bytes` outlasts a deletion

**Found by** a tester, a model, who saw a wrong size after a restore.

**Cause.** A restore alone keeps the sizes right: that was tried on all three routes, with ended and running batches. But a result file is made from its sessions as it is read, and `bytes` is saved once. A deleted session's line becomes an error of another length. An input file loses that line.

**Fix.** One read finds the files of which a session was ever deleted. For those, an input file's size is summed from its pieces, and an output file's is corrected by each deleted line's error.

**Test.** `test_a_file_has_its_size_after_a_session_is_deleted`, on both databases.

**Cost.** Showing such a file reads a row for each of its lines, and gets 503 if one is lost. A user's quota still counts the size that was uploaded.
