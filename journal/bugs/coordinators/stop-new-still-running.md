# Sessions that were still running when a test ended, and a late commit

None of these was a hang, and nothing was changed for them.

**Thirteen sessions under caps of 3 to 8.** Found by the engine tester, a model. Its script began greedy `uniform` sessions of up to 900 tokens with penalties, lowered the caps, and read them once, about a minute later.
It was run twice more on real processes, and changed to go on reading every 3 s.

| Run | Open at the end | Afterwards |
| --- | --- | --- |
| Caps of 4 and 3, 8, and 6 and 3; 50 s | 0 of 212 | |
| Caps of 8, on two shared cores; 25 s; plain `k` mostly 1 to 3 | 34 of 57 | Over the first six readings each gained tokens between any two, typically 10 a second. All had ended by the thirteenth |

Nearly every such token is a tie, which takes every level of follow-up, a round trip each. So the likely cause is that the script stopped before they could end. The first thirteen were not kept, so this is shown only for sessions like them.

**Two `uniform` sessions with `k` 1.** Found by the record tester, a model, who saw one still writing and read the other only once. The second run above asked for such sessions too, and none was left.

**A commit 3.02 s after its firm froze.** Found by the same tester, at a load average of 55, against a limit of 3 s that was the tester's own. A firm scores drafts ahead, and those tokens are decided whenever the slowest other firm has answered.
So no time bounds the last commit, and each token still has the frozen firm's own list. `test_drafts_that_a_firm_scored_before_it_froze_are_decided_whenever_a_slower_firm_answers` shows one after 5 s. That one commit was not kept.
