# A damaged sequence or index passed the page check

**Found by** the second store tester, a model.

**How it showed.** One flipped bit in the sequence that numbers sessions, or both leaves of the index of keys zeroed. The node was elected, every new session got 500, and `store status` exited with 0.

**Cause.** The check read no sequence. In an index it followed the root and the links between neighbours, and so missed a level that was wholly blank.

**Fix.** It reads each sequence, which must have its row, and follows each link from a parent page. In both of the tester's runs a sound node is now elected.

**Test.** Three more harms in `test_the_longest_log_does_not_win_with_a_damaged_page`. The damaged node won in all three without the fix.

Beside 100 s of inserts, deletions, vacuums and dropped tables, 74 checks on a primary and a standby found nothing.

**Cost.** One more pass over each index in a check. It was not measured.
