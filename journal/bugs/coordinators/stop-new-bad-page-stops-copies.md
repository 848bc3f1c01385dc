# One bad page on the primary made every copy fail

**Found by** the second store tester, a model.

**How it showed.** With one flipped bit in the primary's `template1`, a standby with a new disk made 38 copies in 60 s. Each failed on that checksum.

**Cause.** `pg_basebackup` verifies every file as it is on the disk. The page check reads one database, and through PostgreSQL's cache. So a primary could pass every check and fail every copy, and nothing acted on the copy's verdict.

**Fix.** The node logs the primary's bad files and copies the third node. That copy may be older than the node's own database, so it is made only when both others hold everything, as a rewind is.
If that cannot be done, and every bad page is in one of `initdb`'s three databases or in a free-space or visibility map, it copies the primary without verifying. The tester's script now sees the node back in 10 s.

The node also tells the others which database had the bad page. Its owner then shows as damaged, is replaced as primary, and copies the database once both others are in service and well.
It keeps its vote throughout, since a wrong checksum gives no wrong answer. So it is no lost disk, and the store does not stop.

**Test.** `tests/replica/test_copies.py`. Its tests wait for the status to name the disk, or for the page to be healed. All three failed when a copy's bad source was not reported, and again when no other copy was tried.
The tester's script waits to see the replaced node as a standby, which it can now miss, since that node may take office at once. Accepting either role, it saw the node back in 13 s.

**Cost.** Up to three copies instead of one, and then a failover and one more. The unverified one passes the harmless pages on, and would pass on a page that went bad since the copy just before it.

**Tried and dropped.** The first version had only the unverified copy. It spread the damage although a sound node was at hand, gave up at six bad pages in a file, and did nothing for a cached page of rows.
Checking every file, or condemning the primary on the copy's word, was only considered. `template0` admits no connection, and the check cannot see past the cache. And a condemned primary beside an empty
standby makes two lost disks, so the store would stop for a page that nothing reads.

PostgreSQL's own count of checksum failures was tried as the signal. Version 15 counted 20 bad pages in a file that a copy read, but not a single one.

**Left open.** If the page holds data, no copy succeeds while the third node is down, which takes three faults. Two nodes with bad pages both keep them, or a page that all three share would be copied round for ever.
