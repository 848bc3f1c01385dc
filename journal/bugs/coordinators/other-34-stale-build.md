# OTHER-34: a broken build dropped its own links

**Found** by CI, which failed once in `test_a_broken_build_is_caught[accepts_stale_answers]`. The build was caught, but for 180 s the gateway never saw all 8 links at once.

**Cause.** That build passes a stale list off as the answer to a later question. When the two questions differed in shape, the sound check refused the answer and dropped the link, up to 26 times in one run, and each short-lived link lengthens the wait before the next dial. The comparison of latecomers, which the build had left in force, could also have set a server against itself. The 180 s did not recur in 28 runs, so this is inferred. The product was not at fault in any run that was seen.

**Fix.** The build files such an answer soundly, and compares no latecomers. It dropped no link in 15 runs, and was caught in each.

**Test.** The same, unchanged.

**Tried.** On one busy core the old build did not lose its links. It went uncaught instead, in three runs of three. The new one was caught in three of three.
