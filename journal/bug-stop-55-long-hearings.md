# STOP-55: a hearing about a contract stopped everybody

**Found** by a model that tested the engine. A dispute about 50,000 tokens paused every session for 25 s, though the firm's third server was sound.

**Cause.** Every witness read the whole text in one pass, before all other work.

**Fix.** It reads one slice between passes, and the hearing waits 5 ms longer for each token. The case then paused for 2.2 s. It was rerun with the contract as the twentieth session, which is now the first firm's checked one.

**Test.** `test_the_disputed_text_is_read_in_slices_between_passes`.

**Open.** A server with no room for the text beside its sessions still reads it at once, since each slice would push out the last. `test_a_witness_with_no_spare_room_reads_in_slices_too` shows it.
