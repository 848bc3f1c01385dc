# OTHER-52: a file's `bytes` outlasts a deletion

**Found by** a tester, a model, who saw a wrong size after a restore.

**Cause.** A restore alone keeps the sizes right: that was tried on all three routes, with ended and running batches. But a result file is made from its sessions as it is read, and `bytes` is saved once. A deleted session's line becomes an error of another length. An input file loses that line.

**Open:** no fix has been tried. No download relies on the number.

**Test.** `test_a_file_has_its_size_after_a_session_is_deleted` is expected to fail.
