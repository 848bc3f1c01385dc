# WRONG-86: lists of a server that failed its probes while cut off still decided tokens

**Found** as a lead by a model that attacked [WRONG-80's fix](../coordinators/wrong-80-scores-from-a-twins-states.md), and reproduced by another. A firm's only server gave wrong lists, which waited at the coordinator for a slower firm. It was cut off, failed its probes and exited. The other firm then answered, and 6 of 6 drafts were wrong. In another run the sound new process returned first, contradicted those lists, and was put in dispute with itself.

**Cause.** The coordinator went on deciding from the lists of a firm that it could no longer hear. And only a server with twins left word of the failure for its next process.

**Fix.** No token is decided while a firm has no seat. Every server keeps its latest doubts in a file beside its key, and its next process names them in its hello, which comes before its seat. The case then gave 0 of 6.

**Tests.** `test_the_lists_of_a_firm_that_is_away_decide_no_token_until_it_returns` and `test_a_servers_next_process_repeats_a_doubt_before_it_is_seated`. Both failed without the fix.

**Cost.** When a firm's last server leaves, sessions pause a few tokens sooner.

**Rejected.** Discarding every list whenever a link ends would have all the other firms read their texts again.

**Limits.** A coordinator cannot know of the failure in the 4 s before it gives a silent link up, or while another of the firm's servers is seated and has not heard. A server that loses that file, or is killed before its probes, leaves no word.
