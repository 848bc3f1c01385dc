# STOP-55: a hearing about a contract stopped everybody

**Found** by a model that tested the engine. A dispute about 50,000 tokens paused every session for 25 s, though the firm's third server was sound.

**Cause.** Every witness read the whole text in one pass, before all other work.

**Fix.** It reads one slice between passes, and the hearing waits 5 ms longer for each token. The case then paused for 2.2 s. It was rerun with the contract as the twentieth session, which is now the first firm's checked one.

A server with no spare room still read it at once, since each slice would have pushed out the last. The text is now the first tenant when leases are divided, so as many sessions give way as it needs, and it waits for that.

**Tests.** `test_the_disputed_text_is_read_in_slices_between_passes` and `test_a_witness_with_no_spare_room_reads_in_slices_too`. The second now fills a real budget, where it had only denied that there was room.

**Cost.** The sessions that give way wait for the testimony. If none has after 20 s, as under a hung coordinator, the text is read at once.
