# What a firm uploads under `exact`

## The problem

Plain top-K skews our stand-ins' blend by 5.9% at K = 32 and still costs 8,000 bytes a token. `exact` has no skew, but a list that is
too short does not prove the winner, and a follow-up costs a round. The aims were under 0.2% follow-ups and under 3,000 bytes a token. At about 2.5
nodes a token and 24 firms, that leaves 50 bytes a list.

## Rules tried

Offline, on 61,440 positions of the 24 stand-ins' own text at T = 0.8, from each firm's best 40 scores under the noise. "Best" and "second" are the
firm's own top two scores. With about 100 failures behind a rate of 0.16%, rates are good to a tenth of their value.

| Rule | Entries | Unproven |
| --- | --- | --- |
| Fixed K = 1 / 2 / 4 | 1 / 2 / 4 | 27.6 / 11.3 / 2.96% |
| Fixed K = 8 / 12 / 16 | 8 / 12 / 16 | 0.68 / 0.29 / 0.17% |
| Above best / 10, at most 16 | 5.0 | 1.18% |
| Above best / 32, at most 16 | 8.9 | 0.24% |
| Above best / 24, at most 32 | 9.5 | 0.25% |
| Above best / 32, at most 32 | 11.3 | 0.15% |
| Above best / 24, at least 4, at most 24 | 9.6 | 0.20% |
| Above second / 8, at most 16 | 9.0 | 0.27% |
| Above (best - second) / 24, at most 16 | 9.7 | 0.28% |
| **Above sqrt(best * second) / 14, at most 31** | **9.1** | **0.17%** |
| **Above sqrt(best * second) / 16, at most 31** | **9.9** | **0.14%** |
| Zipf weights, above best / 32 for all | 11.3 | 0.20% |
| Zipf weights, above best / (32 * sqrt(weight)) | 10.1 | 0.24% |

We took the geometric mean with a factor of 15 (27c2f11). On the running cluster it sends 9.6 entries a list, and 0.13 to 0.16% of tokens need a follow-up.

- **A wrong guess:** we thought the firm's own margin, best minus second, would say when more is needed. It was the worst of the adaptive rules. Our reading is that a firm's best is often
  a phrase from its own documents that nobody else likes; a threshold tied to it alone then cuts the list short just where the real winner is. The
  geometric mean halves that effect.
- **By weight** saves about as many entries as simply lowering the factor would (10.1 at 0.24%, against 9.5 at 0.32% and 11.3 at 0.20%). It would also
  need a different request for each firm, so we left it.
- **By depth in the draft** we did not build. The measured curve for best / r, at most 24, is 4.4 entries at 1.7%, 7.1 at 0.56%, 9.0 at 0.28% and 12.6 at 0.12%, so
  failures fall roughly with the square of the length. The best length for a node used with probability P then goes as the cube root of P, which we estimate would save a
  tenth of the bytes. We met the byte target without it.
- The factor needs no tuning by temperature: best / 24 left 0.01% unproven at T = 0.3, 0.25% at 0.8 and 0.17% at 1.2.

A later search, on 184,521 positions made from one worker's passes on `peak` under three noises, found no better rule. With g for the geometric mean, and a list's length n:

| Rule | Entries | Unproven |
| --- | --- | --- |
| Above g / 12, **15** or 19, at most 32 | 8.0, **9.4**, 11.0 | 0.22, **0.165**, 0.12% |
| Above g / 15, at most 20 or 47 | 8.8, 9.5 | 0.19, 0.16% |
| Above g / 15, with the true next score as the cut-off | 9.4 | 0.164% |
| The n that minimises n + c * cut-off / g, for c = 100, 160, 260 | 7.3, 9.1, 11.4 | 0.32, 0.19, 0.13% |
| The same, with the best score in place of g, for c = 260 | 9.0 | 0.21% |
| Above g * sqrt(n) / 30, 45 or 70 | 7.2, 8.9, 11.4 | 0.28, 0.19, 0.12% |

## Follow-ups

A follow-up does not wait for the slowest firm a second time. Every firm has already given a list, so the proof is tried again as each longer list
arrives, and usually ends early. Follow-ups also start below the root, while the session runs ahead.

One bug came from a speed-up. To avoid ranking all 32 candidates, the cut-off became "at least 0.8 of the threshold" in place of the true next score. A follow-up
could then return the same entries with a tighter cut-off, and the coordinator called that a contradiction. The socket-free simulation caught it
before it was merged (storm 38), and 4c7749f fixed it.

## Encoding

| Step | Bytes an entry | Bytes a list besides |
| --- | --- | --- |
| First version: 32-bit token, 16-bit code, fixed header | 6 | 20 |
| Tokens as varint gaps in order of id, so any vocabulary fits and none can repeat | about 3.5 at K = 32 | about 12 |
| Node as a zigzag step, level folded into the count, 16-bit cut-off rounded up | the same | about 8, of which 4 are the prefix digest |

That came to 43.7 bytes a list on `peak`, or 8 ms of a round on a firm's link: 19 for codes, 16 for tokens and 9 for the rest. An answer's lists share most of their tokens, so it now names each once, and gaps count only those.
Lists go in order of node, and every column but the digests and cut-offs is Rice-coded. On one worker's recorded answers, of 340 lists each:

| | Commit | Bytes a list | Packing, microseconds an answer | Unpacking |
| --- | --- | --- | --- | --- |
| Varints | ce0acd1 | 43.7 | 33 | 22 |
| The same through zlib | | 40.0 | not timed | not timed |
| **Rice codes over the distinct tokens** | 3f22099 | **36.1** | 72 | 30 |
| The same through zlib | | 34.0 | not timed | not timed |

On the cluster a token went from 2,370 bytes to 1,930, in one short run each. Not built:

- One digest for a whole answer would save 4 bytes a list, but the coordinator cannot check it, since it has forgotten the 30% of nodes that it dropped meanwhile.
- Coarser codes for weak entries might save 7, but the proof would have to work on intervals.
- A shorter cut-off would save half a byte.
