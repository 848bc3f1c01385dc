# A fault check of the queue, bulk work and twins

A model that had not written the code ran it on real processes. No session was lost or doubled, and every token equalled the reference.
Two faults in sharing were mended. Long prompts and the estimates still fall short.

## Method

Three firms with two servers each, 20 ms a pass and 600 µs a token. That is ten times slower than `large-models`, so some 50 sessions fill the cluster.
There were two gateways, and two or three coordinators. Clients chose a gateway at random, repeated a request under its `Idempotency-Key`, and resumed their streams.
After the main run each user's history was compared with what she had been told, and each text with `enbanc reference`.

The runs had 6 of 32 cores, shared with other tests and at times with each other. The load average was 130 to 220 unless stated, so the times are upper bounds.
The code was 4f9cd11 with an early form of 7d798e7. The scripts were not kept, but `tests/promises/test_overload.py` is a short form of the main run.

The main run used PostgreSQL. Seven lawyers of four firms kept 146 sessions open, beside 40 flex requests, a flood of 400, two prompts of 11,000 tokens and a batch from OpenAI's client.
A server, a coordinator, a gateway and the store's primary were each killed, and each frozen for 6 s. Then the roster changed, 120 waiters were cancelled or deleted, and everything was killed at once.

| Promise | Found |
| --- | --- |
| No confirmed session is lost, stuck or doubled | All 2,288 ended, and each history had exactly those that were not deleted |
| Tokens equal the reference | 192,478, none wrong. 26 flex sessions had been sent back in mid-text |
| Each line runs once, and a bad one fails alone | 400 results and 400 sessions. The bad line failed by its number |
| Bulk work gives way within a second | 36 of 40 streams stopped within 0.72 s. The other 4 stopped once lawyers queued |
| A flood is bulk work | It wrote nothing while lawyers waited, and 141 of its requests got 429 |
| Turns are fair | Firms with 80, 35 and 30 open ran about 21, 21 and 22. The first one's users, with 50, 15 and 15, ran about 7 each. A user with one session waited 0.75 s at the median |
| Those under way keep 10 tokens/s | The slowest 1% got 10.2 while servers and coordinators failed, and 8.1 after the first rush. But see long prompts |
| Admission recovers | Output was back within 6 s of each frozen node's return. A killed primary stopped it for 14 s. After the crash the cores were starved, so that time says nothing |
| Memory is bounded | With 50,000 waiting, each gateway grew from 173 to 223 MiB, or 1 KiB each, and took under 10% of a core. Coordinators stayed near 325 MiB from 10,000 on. A lawyer's first token took 0.6 s, and the queue outlived a crash |

## Mended

**Held-back sessions lost their place in the turns.** A firm's only user was told 1 s, and waited from 3 to 38 s in no order.
The queue gave her firm a third of the sessions, but coordinators give a user a fifth of the work, and hold the rest back.
The gate did not count those, so she always had the fewest, and her queue drained into the coordinators. They count now.
With 60 sessions open she waited 26 s at the median, and was told 1 s before the change and 17 s after.
Her sessions still pass each other as often, since the two rules of fairness still differ.

**Bulk work could read all the time.** Beside lawyers it had one long prompt unread at a time, but the next began at once. A prompt is now paid off at 3% of the time.

| Beside lawyers, many long flex prompts | Before | After |
| --- | --- | --- |
| The share of the time spent reading, in the gate's test | 71% | 2 to 4% |
| Prompts of 11,000 tokens read in the first 30 s, on real processes | 4 | 2, and none after 19 s |
| What 15 lawyers wrote in those 30 s, against alone, in tokens/s | 311 of 630 (load 48) | 422 of 606 (load 16) |

## Left

**One long prompt breaks the floor.** The gate reckons that it takes a tenth of the firms' time, but a server hurries to read it.
Two that needed 6.7 s each took the others from 15 to under 3 tokens/s for 4 s. A single one also shut the gate of a half-idle cluster, where lawyers then waited up to 7 s (load 35).
Under `large-models` the same prompt needs 0.7 s.

**Estimates hold only among equals.** They take no account of later arrivals with earlier turns, which under steady load always come.

| Who | Told, in seconds | Waited |
| --- | --- | --- |
| Twelve equal users, with `queue_wait_s` at 20: medians of each 10 s | 14 to 20 | 0.8 to 1.6 times that |
| A user with 15 open, in a firm with 80 | 5 | 10 |
| One with 50 in that firm | 8 | 39 |
| The same after the first mend, in another run | 20 | 42 |
| A flood's first requests, before it was known for one | 1 to 8 | 360 to 400 |

They also follow the last few seconds' output. In the starved restart one 429 had a `Retry-After` of 896 s, and no lawyer was waiting 135 s later.
While an overload lasted, 35 of 156 who came back on time were taken.

## Twins again

The method was that of [the first check](twins-fault-check.md), less its wrong parcels, with two coordinators. Two servers ran on the code above, and four on cd61021.
Two earlier runs with four gave no result: I stopped one for want of cores, and the other's supervisor was gone in mid-run, probably stopped from outside.

| Longest pause in seconds, and the load | Two servers, about 115 writing | Four, 75 to 165 writing |
| --- | --- | --- |
| No fault | 0.64 (173) | 1.29 (65) |
| Links cut, one way or both | 1.07 (135) | 1.15 (65) |
| Links at 10 kB/s, or jerky | 0.68 (136) | 1.06 (65) |
| Bits flipped | 0.48 (140) | 0.83 (64) |
| One server of each firm killed | 1.00 (147) | 1.05 (52) |
| One frozen | 1.08 (170) | 1.38 (59) |
| One frozen 3 s after the links were cut | 1.34 (174) | 1.25 (55) |
| After one has returned | 1.08 (161) | 2.81 (62) and 3.86 (57), one stream each |
| Tokens, and how many were wrong | 310,899 and 0 | 306,963 and 0 |

Both long pauses lay between a session's first token and its second, 8 s after a kill and after a thaw. I did not find the cause.
