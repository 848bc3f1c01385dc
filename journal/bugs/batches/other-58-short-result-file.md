# OTHER-58: a short result file asked for a repair that cannot help

**Found by** a tester, a model. After 0.4.0 had written some lines off, the file got 503 and the status asked for a repair, which found nothing.

**Cause.** The count of a file's lines, added for LOSS-38, was reported as damage, though no entry names the lost ones.

**Fix.** The download gets 410 `results_lost`, and the gateway logs it. A long file breaks off at its end instead.

**Test.** `test_a_result_file_that_has_lost_lines_with_their_entries_is_not_served`.

**Cost.** The remaining lines can be read only as sessions.
