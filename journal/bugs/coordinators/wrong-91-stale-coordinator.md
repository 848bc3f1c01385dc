# WRONG-91: a coordinator that had missed a dispute seated the convicted server

**Found** by a tester, a model, that attacked the fixes of WRONG-76, 80 and 81. A coordinator came back from a partition a minute after a hearing, and reached the firms 5 s before the store. It gave the convicted server its stale sessions, and the twins copied those states. 5 and 6 of 12 later drafts borrowed them and were wrong.

**Cause.** The coordinator seated by its last reading of the store, however old. The doubt in the server's hello only voided earlier work, and the minute of shunning was over.

**Fix.** A server that is named in a doubt which a coordinator first hears from a server has no seat there until a later reading of the store. The tester's script then gave 0 of 12.

**Test.** `test_a_server_whose_doubt_was_missed_has_no_seat_until_the_store_is_read`. All four cases failed without the fix.

**Cost.** Such a server waits up to a quarter of a second longer for its seat, or for as long as that coordinator cannot read the store, and so cannot commit either.
