# Sharing the firms' time by cost

## The problem

The first release shared by counting sessions: a user with over 16% of them got smaller trees. But a session can cost anything.
Four lanes of 14,500-token prompts with `max_tokens` 1 are 4% of the sessions, have no trees to shrink, and left 100 other lawyers
15 of their 37 tokens/s. The simulator showed the same (13.6 of 47.1), so the design was worked out there and then checked on a cluster.

The simulator's figures below are single runs of 30 s, with 8 firms under the reference conditions and 6 coordinators.
Runs that differ only by chance are 2 or 3% apart. "Off" is `least_burst` 1e12 and `round_share` 1.

## Options

| Option | Built | Why not, or why |
| --- | --- | --- |
| A fixed number of tokens a second for each user | No | It describes hardware, and slows a user who is alone |
| Fair queueing in the servers | No | They would have to learn which sessions are one user's |
| Lower urgency alone | No | It orders a pass but does not shorten it, and a pass reads for 110 ms whenever prompts wait |
| A debt for each user, paid off by a share of what all spend | `dbc15ee` | It needs no figure for capacity, and a rush pays for itself as it arrives |

The debt acts in three steps, mildest first: smaller trees, waiting to start, and taking turns. Trees and turns answer only to the debt
for lists. Otherwise one long precedent would cost its owner her drafts, and a session could be sent back just after it had been read.

| Her load | The others' tokens/s, off | On | Their first token p99, off | On |
| --- | --- | --- | --- | --- |
| Nothing | 47.1 | 47.0 | 1.01 s | 0.98 s |
| 4 lanes of 14,500 tokens, `max_tokens` 1 | 13.6 | 42.2 | 1.18 | 1.02 |
| 340 such lanes | 1.2 | 42.1 | 29 | 1.04 |
| 32 that cancel after 0.5 s | 9.8 | 44.4 | 1.26 | 1.00 |
| 340 of 1,500 tokens, `max_tokens` 1 | 4.5 | 42.1 | 29 | 0.97 |
| 340 of 5 tokens, `max_tokens` 1 | 25.1 | 43.4 | 0.93 | 1.00 |
| 340 of 300 tokens that write 300 | 28.5 | 39.3 | 1.39 | 1.05 |
| 2,000 that write 2,000, begun with the others | not run | 42.8 | not run | 0.95 |

The others' slowest 1% loses more than their mean: it falls from 37 to between 29 and 35.

## What the first version missed

| Finding | Change | Before | After |
| --- | --- | --- | --- |
| 340 one-word sessions cost little, but they set the mean against which need is judged, so everybody else seemed early | A user's sessions count in the means only up to her share | 33.7 tokens/s | 41.4 |
| Urgency grows with the cube of a wait, so after a second her long prompt outranked a fresh short one | Beyond a burst, urgency falls with the sixth power of the debt | First token p99 1.60 s | 1.15 |
| `top_p` 0.999 takes a stand-in 159 µs a node against 10, and its list is no longer. Only the cluster showed this | A node's least charge grows as `top_p` nears 1 | 28.2 tokens/s beside 41.8 | 55.6 and 55.3 beside 51.1 and 61.4 |
| With few lawyers she was alone at some coordinators, was forgiven there, and sent every prompt at once | A bound on her unread prompts, and gateways tell coordinators who spends most over all | 10 lawyers: 10.9 of 80. One: 3.9 of 120 | 62 of 76, and 61 of 121 |

I had taken each coordinator for a fair sample of the cluster. That holds for 100 lawyers and fails for 10. The goal of 80% is still missed for one
lawyer, since two users are each allowed three quarters. Allowing 62% did not help her (50 and 67 tokens/s in two cases, against 69 and 58),
and shrank the trees of 4.6% of ten ordinary lawyers' sessions instead of 1.4%.

The charge for `top_p` is a formula fitted to the stand-ins, not a measurement, because a pass scores all sessions in one call.
It overcharges on large models, which matters only to a user who is near her share.

## What it costs ordinary users

| 400 lanes | Off | On | Sessions ever held back |
| --- | --- | --- | --- |
| `peak`, slowest 1%, four seeds | 26.1, 31.2, 25.6, 27.5 | 25.4, 31.1, 24.7, 27.0 | 0 of 5,624 |
| `peak`, the busiest user's median | 31.8, 37.7, 33.1, 34.6 | 31.6, 37.7, 31.5, 33.2 | |
| `workday`, slowest 1% | 15.6 | 15.8 | 0 of 1,573 |
| `long-precedents`, slowest 1% | 6.9 | 7.0 | 6 of 765 |

`peak` is 2% lower on average, which four seeds cannot tell from chance. A user who is alone with 340 long prompts is read at 68,000 tokens/s instead of
81,000, since the firms no longer see the whole pile and so keep their passes short. Doubling her allowance changed nothing.

Charging every answer took 10 µs of its 380, so one in as many as there are firms is charged. All the accounting is then under 2% of the engine's time.

## The rush

`rush` is at half of the most that 34a7c3e serves: 9,300 tokens/s, or 16 visits a second, with 1,600 lanes of `workday` on four firms. I first took its
rate at 400 lanes, 10.4, for its capacity. On a busy machine, with four firms and three coordinators:

| | First token p50 | p99 | Slowest 1% | Median |
| --- | --- | --- | --- | --- |
| 34a7c3e, seeds 1 and 2 | 0.27, 0.25 s | 1.11, 1.12 s | 10.4, 11.0 | 14.9, 17.8 |
| With this work, seed 1 | 0.34 s | 1.36 s | 19.2 | 39.7 |

The goal of halving the p99 is missed. A first token needs every firm, and stalls last up to 0.8 s, so the p99 is 0.8 to 1.0 s with no rush at all.
The shares play no part: the simulator gives 0.97 s with them and 1.01 s without.

## Lists of one entry

An outside check found that one user's 340 sessions with `k` 1 and a plain reconstruction cut the others from 55 tokens/s to between 27 and 41. I expected a
charge that was too low. It was not: she was within her share. The harm went through three things that a coordinator learns from all its sessions.

These are single runs of the real stand-ins on simulated time: four firms, three coordinators, 100 lawyers and a 15 s window.

| On 8bb8af3 | Others' tokens/s, `renormalize` | `uniform` | What it showed |
| --- | --- | --- | --- |
| Nobody else | 57.6 | 57.6 | |
| Her 340 sessions | 37.6 | 39.0 | Her tokens are not the drafter's, so the shared table of odds lost faith in it, and the others' trees halved. |
| Nothing is learnt from her verdicts | 40.8 | | Her own drafts are then trusted and fail. The measured yield falls, so the price does, and every tree swells. |
| Lists under 16 entries have tables of their own | 44.7 | | The usual speed, which sets need and patience, was still her 8 tokens/s averaged in: 31 against 60. |
| And sessions count in that speed by their voice | 50.2 | 48.0 | |

With the drafter in a process of its own, the last row gave 39.6 for `uniform`, against 52.4 with nobody else: the firms scored 108,000 nodes a second in place of 78,000.
Counting the yield by voice too brought that to 82,000, and the others to 43.1, or 82%. On 2178f82 with another seed they kept 35.0 of 44.2, or 79%,
and the nodes again rose from 82,000 to 106,000. So the goal of 80% is borderline, and the cause of that rise was not traced.

In the same simulation `hot` and `one-word` left the others 95%, even before these changes. It does not charge the stand-ins' dearer sorting for `top_p` 0.999.

## A burst of connections

In every case with 340 lanes, a key check on a new connection waited 3.5 to 6.9 s on an overloaded machine, although the store was idle. uvloop accepts one connection in each
turn of the loop: 500 took 501 turns. So the wait is the number of connections times a busy turn. The gateway now listens on several copies of its socket.

Pairs of clusters ran at the same time on one overloaded machine, once each. A cell is the slowest key check, and then the others' first token at p99, in seconds.

| Accepted in a turn | `unread-answers` | `small-requests` | `nested-bodies` | `one-word` |
| --- | --- | --- | --- | --- |
| 1 | 8.1, 2.0 | 19.9, 1.8 | 9.2, 3.9 | 2.4, 1.7 |
| 16 | 1.6, 2.0 | 6.5, 2.3 | 4.2, 7.1 | 1.1, 1.6 |
| 1, second pair | 6.2, 1.2 | 1.1, 1.6 | 3.0, 3.4 | |
| 4 | 2.9, 1.1 | 2.9, 1.7 | 3.1, 2.7 | |

Sixteen moved the wait onto lawyers whose connections were open, so it is four. The second pair is too noisy to show how much that gains.

## The cap on memory

`bench heavy` now sets `RLIMIT_DATA` on the gateway and each child process, 880 MB in all, and keeps 120 MB back for mapped code. That counts threads' stacks and
untouched pages, so it is stricter than resident memory. A process that is started later inherits the gateway's limit, and is not in the sum.

Under that cap, six cases ran on SQLite and on the replicated store: `bodies`, `nested-bodies`, `many-exports`, `unread-answers`, `live-readers` and `small-requests`.
No gateway died and she got no 5xx. Resident memory peaked at 417 MB and 395 MB. The machine was overloaded, so she got through less than she would on a quiet one.

## The calm rate of `rush`

Its 8 visits a second are half of the most that the first release could serve.

## The cases at 5b9b6e0

Four firms under the reference conditions, three coordinators and 20 s windows. Other work kept the machine's 32 cores overloaded.
`hot` and `one-word` missed 80% in their first run, so each was run twice more.

| Case | The heavy user | Others' tokens/s, each | Their first token, p99, s |
| --- | --- | --- | --- |
| `nobody` | Nothing | 49 to 58 | 0.93 to 1.04 |
| `long-prompts` | 4 lanes of 14,500-token prompts with `max_tokens` 1 | 57.6 | 0.81 |
| `many-long-prompts` | 340 such lanes | 46.7 | 0.96 |
| `cancels` | 32 lanes submit such a prompt, and cancel after 0.5 s | 54.0 | 0.67 |
| `top-p` | 340 sessions with `top_p` 0.9 | 46.1 | 0.93 |
| `plain-k` | 340 with a plain reconstruction and `k` 128 | 52.0 | 0.92 |
| `hot` | 340 with temperature 2 and `top_p` 0.999 | 33.1, 43.8, 51.4 | 1.41, 1.15, 1.17 |
| `one-word` | 340 lanes of tiny prompts with `max_tokens` 1 | 37.3, 52.5, 46.6 | 1.26, 0.90, 0.88 |

## The cases on quiet machines

Single runs on 8-core virtual machines, with four firms and three coordinators. A window of 20 s is too short: with nobody else it gave from 51 to 69 tokens/s, as the firms' stalls fell.

| Case | 4306bb9, 20 s | 1ed2c8c, 60 s | Their first token there, p99, s |
| --- | --- | --- | --- |
| `nobody` | 52.7 | 56.9, 57.2, 57.5, 61.4 | 0.92 to 0.96 |
| `long-prompts` | 42.6 | 47.4 | 1.02 |
| `many-long-prompts` | 43.2 | 50.1 | 1.05 |
| `cancels` | 42.8 | 50.5 | 0.94 |
| `top-p` | 46.5 | 51.2 | 0.96 |
| `plain-k` | 46.3 | 50.8 | 1.23 |
| `plain-k-1` | 43.2 | 52.3 | 0.92 |
| `greedy` | 48.1 | 52.5 | 0.94 |
| `hot` | **34.2** | 59.9 | 0.86 |
| `one-word` | 44.9 | 46.9 | 0.91 |
| `choices` | 43.4 | **41.9** | 1.05 |

A user who spends her whole share costs the others `round_share`, 15%, by design, so any error of measurement crosses 80%. Her opening bursts cost a further 1.6 s or so, once, which `hot` shows in a short window and repays in a long one.

- Lists alone now get less than her whole share (0a7b207). Lowering `round_share` to 0.12 for everything left `peak`'s busiest user untouched in simulation, but raised `workday`'s first token at p99 from 1.05 s to 2.39.
- `choices` started 158 sessions a second where `one-word` started 68, at nearly the same charge. A cached prompt was refunded in full, although its charge had already earned her a share of it back.
  9a2c358 mends that, and lowers `round_share` to 0.13, with a floor of 16% of all spending. On 29adcfd, with 45 s windows, `choices` left 54.5 and `long-prompts` 49.6, beside 60.3 and 62.0.
  She then completed 11 requests for choices, where it had been 74 in 60 s. The other cases, and what 0.13 costs ordinary users, were not measured again.

### One other lawyer

Simulated, three seeds, in tokens/s. Alone she has 181, 146 and 143, and beside one ordinary session 158, 147 and 136.

| The other user | Each may spend 1.5 equal shares | One equal share (0a7b207) |
| --- | --- | --- |
| 340 lanes of long prompts | 115, 106, 80 | 133, 114, 87 |
| 340 sessions that write 300 tokens | 78, 72, 70 | 96, 81, 76 |

So one lawyer kept 70% and 54%. A trace of each coordinator's debts, second by second, showed four causes, which d412510 mends.

| Cause | Change |
| --- | --- |
| Alone, her tree is 8,000 nodes a second. Beside one ordinary user that made her the hog, and her next session waited 2.5 s | A user's only session runs up no debt for plain lists |
| A job that was alone at a coordinator was forgiven everything until it had outspent her last 8 s, and again whenever it fell below a half | While a gateway names others, one burst is forgiven a second |
| Between two of her sessions the job seemed alone, and on arrival it kept the share of 1 that she had had | Word of others stands for 2 s, and the share is set when a user enters |
| Holding the job back made the firms idle, which made its share 1, so 114 sessions started at once and free | What idle firms add above a half is earned only at the next review |

These are means of six seeds: four firms, three coordinators, and the 40 s from the job's start. Alone she has 146.9 tokens/s.

| The other user | Before (94652ad) | After | Worst seed, of her own speed alone | The other's tokens/s, before and after |
| --- | --- | --- | --- | --- |
| One session | 115.3 | 129.5 | 79% | 121, 127 |
| 3 that write 300 tokens | 106.0 | 110.1 | 68% | 253, 214 |
| 10 | 106.9 | 118.5 | 71% | 409, 339 |
| 340 | 80.6 | 117.9 | 74% | 5,909, 955 |
| 340 lanes of long prompts | 117.3 | 135.4 | 86% | 22,900, 10,300 read |

The last three rows were run just before `_ALL_HERE` went from 0.5 to 0.85. In three seeds beside the 340, the first change alone gave 101 for 96, the third too 104, and the second too 123.
Ten lawyers keep 94% and 92% (two seeds), and a hundred 87% and 88% (one), which is at most 2% below before. With four or six firms and three seeds, the slowest 1% went from 32.0 to 32.0 on `peak`,
from 24.1 to 23.8 on `workday`, and from 17.2 to 17.2 in the opening rush with two slow servers.

Three sessions still miss 80%. One ordinary neighbour costs her 12%, which leaves 8% for all the rest, and a job at all three coordinators is allowed as many nodes as that neighbour.
It also keeps the firms passing without a break, about 28 times a second for 22, and the reference conditions stall by the pass. I did not separate the two.

### The rush again

Runs of 5b9b6e0 and 1ed2c8c alternated on two such machines, with `--window 50 --limit 20` and five seeds.

| | First token, p99, s | Slowest 1% | Median |
| --- | --- | --- | --- |
| 5b9b6e0 | 0.97, 0.88, 0.97, 1.10, 1.05 | 26.6, 30.5, 29.8, 21.1, 24.3 | 57.5, 57.2, 52.5, 44.9, 46.7 |
| 1ed2c8c | 0.97, 0.96, 0.98, 1.10, 0.97 | 24.2, 24.3, 22.4, 17.3, 25.7 | 52.7, 56.7, 46.7, 45.7, 51.3 |
| With the shares off, the first three seeds | 0.97, 0.96, 1.22 | 26.5, 27.7, 21.0 | 55.1, 56.5, 52.0 |

First tokens are the same. The slowest 1% is 14% lower, in four seeds of five, and most of that remains with the shares off. In two seeds 4306bb9 had 20.1 and 25.9, against 20.6 and 23.6.

On six cores of a busy machine, with the same flags:

| Seeds from 1 | Slowest 1% | First token, p99, s | Median of the rush's sessions under 80 tokens | Passes |
| --- | --- | --- | --- | --- |
| 5b9b6e0 | 25.9, 26.5, 26.8, 24.9, 25.6; 22.3, 29.0 | 0.95, 1.06, 0.94, 1.05, 1.16; 1.12, 1.07 | 44 | 2,700 |
| d412510, alternating with its first four | 21.1, 22.7, 23.1, 22.9, 22.9 | 1.02, 1.00, 1.10, 0.97, 1.09 | 39 | 3,400 |
| 730afbe, alternating with its last three | 27.8, 25.6, 27.9, 25.7, 22.8; 18.7, 24.1 | 0.94, 1.22, 0.97, 0.96, 1.38; 1.19, 1.01 | 46 | 3,200 |

A test suite ran on the same cores during seeds 6 and 7. Two earlier pairs had 26.9 and 25.4 at 9475897, against 25.2 and 23.3.

The slowest sessions are not the busiest user's, and none was sent back to the queue. They write under 100 tokens in the rush and meet a stall. The newer code scores fewer drafts,
so it makes a quarter more passes, and these conditions stall by the pass. 085d57b helps short sessions sooner, and with it the first five seeds are level: 26.0 against 25.9.
Over all seven it is 24.6 against 25.8, and first tokens take 1.10 s against 1.05. Runs differ by more than either gap, so "no worse" is neither shown nor refuted.

The simulator does not show the loss: twelve seeds gave 28.0 at 9475897 and 24.5 at 5b9b6e0. In six seeds of d412510 the old bar for the needy gave 24.0 against 27.4, and a price of 0.6 gave 27.3 with 13% fewer passes.
The aim, the prior and the longer reading were not tried apart.

## The benchmark, summed up

    ./run bench heavy                # every case
    ./run bench heavy:lists,bodies

100 lawyers play `peak`, with the same requests in every case, while one more user plays the case and ignores `Retry-After`.
`nobody` runs first and last. On Linux the gateway and its child processes are capped at 1 GB together, by limits on each one's data.
Before `choices` and `long-prompts` she floods the prefix caches, and the report says whether a lawyer's prompt survived.

| At the firms | The heavy user |
| --- | --- |
| `long-prompts`, `many-long-prompts` | 4 or 340 lanes of 14,500-token prompts with `max_tokens` 1 |
| `cancels` | 32 lanes submit such a prompt, and cancel after 0.5 s |
| `top-p`, `hot` | 340 sessions with `top_p` 0.9, or with temperature 2 and `top_p` 0.999 |
| `plain-k`, `plain-k-1`, `greedy` | 340 sessions under `uniform` with `k` 128 or 1, or under `renormalize` with `k` 1 |
| `one-word` | 340 lanes of tiny prompts with `max_tokens` 1 |
| `choices` | 3 lanes of completions with `n` 128 |

| At a gateway | The heavy user |
| --- | --- |
| `lists`, `matters` | 200 lanes list 200 sessions with long prompts, or her 2,000 matters |
| `searches` | 400 lanes search 20,000 sessions, and hang up after 2 s |
| `stop-readers`, `live-readers` | 1,000 read a finished session with 16 long stop strings, or follow a running one |
| `unread-answers` | 1,000 ask for a long session and never read it |
| `bodies`, `nested-bodies` | 1,000 send 1 MB of text, or of empty JSON lists |
| `exports`, `many-exports` | 1 or 100 export to Word |
| `small-requests` | 3,000 ask for `/v1/me` |

These are single runs with windows of 45 or 60 s, on four firms and a quiet 8-core machine. The firms' stalls move a figure by about 5%.
With no heavy user the others had 58 tokens/s each (54 in the gateway's cases, which have one coordinator), and a first token within 0.95 s at p99.

| Cases | Others' speed | Their first token, p99 |
| --- | --- | --- |
| At the firms | 81% or more | 1.23 s at most |
| At a gateway, on either store. It peaked at 520 MB | 95% or more | 1.13 s at most |

Fewer lawyers are quicker, and have more to lose. These are simulated, on four firms with three coordinators, and include the job's first seconds.

| The other user | One lawyer keeps | Ten keep |
| --- | --- | --- |
| One ordinary session | 88% | |
| 3 sessions | 75% | |
| 10 sessions | 81% | |
| 340 sessions | 80% | 94% |
| 340 lanes of long prompts | 92% | 92% |
