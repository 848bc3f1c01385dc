# One user's cold `uniform` sessions jammed every coordinator

**Found by** the core tester, a model.

**How it showed.** Beside 340 sessions with `uniform`, `k` 1, temperature 0 and a penalty, another lawyer had about 1 token/s, and healthy firms showed as silent.

**Cause.** The best unlisted token was found with the search that firms use, which rules tokens out by bounds on their scores. Near temperature 0 all have about the same score, so all 32,000 were scored and ranked for each verdict. Temperature 0.01 was as dear as 0.

**Fix.** `decoding/unlisted.py` compares draws, which differ at any temperature, and scores the output's tokens apart.

| Temperature | Before | After |
| --- | --- | --- |
| 0 | 709 µs | 34 µs |
| 0.009 | 970 µs | 63 µs |
| 1 | 22 µs | 26 µs |

These are medians of 1,000 random positions on a shared machine, with up to 2,000 tokens of output. In all 6,000, at six temperatures, the old search and the new gave the same token.

**Test.** `tests/decoding/test_unlisted.py` compares it with scoring every token, and compares a cold verdict's processor time with a warm one's.

**Cost.** About 5 µs more for a warm verdict under `uniform`.
