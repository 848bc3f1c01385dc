# One user's negative penalties cut another lawyer to a tenth

**Found by.** A second core tester, a model.

**How it showed.** Beside 100 sessions with repeating prompts and both penalties at -2, another lawyer had 44 tokens a second against 428.

**Cause.** Such a position takes a whole row, about 200 µs against 8 with the stand-ins, at each firm and in the drafter. It was charged as one token. The text repeats, so every draft was sure, and no debt shrank the trees.

**Fix.** It took three steps, and the other lawyer's speed was measured after each, on a busy machine:

| Step | Tokens a second, beside and alone |
| --- | --- |
| A node is charged as 16 | 40, 303 |
| All such sessions share 128 drafts, and fewer for a user in debt | 63 to 81, 431 |
| Once some of her sessions wait, the share that gives way is rounded up | 73 rising to 212 within 20 s, 423 |

After the second step the workers were nearly idle. But her last two sessions never gave way, their batches took a pass of their own, and the planner took that delay for load and kept the other lawyer's tree small.

**Test.** `test_a_negative_penalty_costs_more_since_each_firm_must_go_through_its_whole_row`, `test_sessions_whose_drafts_each_cost_a_whole_row_share_a_few` and `test_the_last_sessions_of_a_user_whose_debt_still_grows_give_way_too`. Each failed without its step.

**Cost.** Many sessions with a negative penalty get few drafts. A heavy user's sessions may all be waiting for a while.
