# Overload: who runs, and who waits

The queue is as described here. The forecast was replaced by [admission by costs](admission-by-costs.md).

## The problem

Gateways let everybody in up to 4,000 sessions. Servers read new prompts first, so under overload they did little else. `bench overload --capacity 14 --conditions large-models` against e57d2b1, one run, on a host that made it wait 111 s of processor time:

| Load | Tokens/s in all | Slowest 1% after the first token | Median |
| --- | --- | --- | --- |
| 1 | 4,346 | 2.8 | 9.6 |
| 1.5 | 4,538 | 1.6 | 3.6 |
| 3 | 3,400 | 0.9 | 1.6 |
| 10 | 3,100 | 0.6 | 1.3 |

## Where the queue lives

These were weighed on paper. Only the last was built.

| Design | Against it |
| --- | --- |
| One coordinator leads, and holds the queue | It needs an election, and the queue stands during each failover |
| Each coordinator pulls work when it has room | It sees 67 sessions. I put the spread of its reading share at 0.13, against 0.05 for the cluster, which would close its gate a tenth of the time on an ordinary `workday` |
| Every gateway starts the head of a queue in the store | Two may act at once |

A waiter is an open session with no owner, so durability, cancelling, deletion, backups and streams needed nothing new. Starting it is the transfer that failover already had. Sending bulk work back is that transfer to nobody, so coordinators know nothing of bands.
Two gateways find the same order, and a transfer names an epoch, so acting at once starts the same sessions once. That is why turns go by who *runs* fewest, not by virtual time: it needs no memory.

A gateway copies the queue 500 rows at a time, and orders it in NumPy. Reading all 50,000 at each review, or ranking them in SQL, would have taken most of a core.

## The forecast

Speed is `output * (1 - reading) / sessions`. Reading comes from the servers' own meters. Output is measured, so links and processors are in it.
I first meant to model a round from the drafter's acceptance and the round trip. That gave 19 where the cluster has 23, and was blind to every other limit.

What went wrong, on three firms of four servers on a shared machine:

| Fault | Seen as | Mended by |
| --- | --- | --- |
| A cold first second was taken for the cluster's limit (b46962d) | 40 s to reach 380 sessions. `rush --lanes 1200` wrote 4,106 tokens/s | Low speed must last 2 s, and spare speed raises the belief by its square: 6,882 (f76711d, with the warm rule) |
| `workday`'s opening was queued | First token p99 9.4 s, slowest 1% 6.5 | A crowd at an idle cluster starts together: 1.7 s and 12.5 (8c286de) |
| A starved machine held sessions at 6 tokens/s, whatever their number | The gate went from 350 sessions to 50, and 167 tokens/s | `aim.py`: halving the sessions must gain something (80bbade) |
| Idle speed was measured while four long prompts were read | In the formula of `tests/gateway/queue/model.py`, the aim stuck at 5 | It must last 4 s, and leaves reading out |
| Sessions of two tokens each took a whole place | A batch of them ran 152 lines a second | They count by their length (9d7434d). Not timed again |

## Warm texts pass

Half of `workday`'s drafts repeat a prompt. If they wait behind first drafts, the mix becomes all first drafts, and their caches are gone by their turn. Reading then rises from 2.3 to 4.1 tokens for each one written, which by the formula leaves 81% of the work.
Letting every short prompt pass would have needed no column. But it would raise the figure by choosing cheap work, so only cached text passes, for at most two thirds of a firm's places.

## A flood

By share of the open sessions alone, the busiest ordinary user becomes a flood at the end of every burst, since fair turns leave her backlog for last. As bulk work she would then never catch up. So a flood needs a majority of the *arrivals*.

## Bulk work

It could have kept whatever leaves the lawyers 30 tokens/s. That takes half of the speed of a few lawyers, and the promise is that it uses only what they leave. It keeps 3% of the places.
Beside `peak` the lawyers had 18.97, and the batch 591 tokens/s. Alone it had 18,122. Both runs came before b5cea01, which holds its reading to 3% too.

## On 24 firms, the gateway was the limit

`bench overload --capacity 14`, one run each. Tokens/s in all, and the slowest 1% after the first token:

| Source | 1.5 times | 3 times | 10 times |
| --- | --- | --- | --- |
| The gate and the queue (80bbade) | 8,312; 12.2 | 9,210; 12.7 | 6,057; 12.6 |
| Waiting streams not polled, and commits bunched (fb28716). Its host was starved, by 847 s | 3,300; 10.8 | 7,152; 10.6 | 4,750; 10.9 |
| Connections accepted at a least rate, and starts paced (near 32266bd) | 8,431; 11.9 | 9,420; 11.8 | 7,963; 11.9 |

My first guess for the fall at 10 times was that warm texts had stopped passing. But the counts did not add up: about 3,500 sessions had no answer at all, which is nearly the listening backlog of 4,096.
uvloop accepts one connection a descriptor in each turn. A cancellation needs a new connection, so it waited behind them, and its session kept its place. On a starved machine the measured length of a session rose to 6,900 tokens.
Accepting faster, alone, made turns last seconds there, so starts now pass a door. Bunching was not measured by itself, and may gain nothing.

The last row is still 85% of the best, and about 2,500 requests were still unanswered. Six sessions failed for the client. I believe that their streams got a 429, and did not confirm it.
Tokenizing was a quarter of the gateway's samples, so a process for it, or a second gateway, is the next thing to try.
The step at 3 times may also flatter the best: redrafts pass, so it can have more than its share of them.

The burst's "15 s against 108" is no miracle. Fair turns serve newcomers first, and leave the backlog with the few busiest users, whom a 90th percentile misses.

## Past capacity with 24 firms

./run bench overload --conditions large-models --capacity 14 --seed 1 --plot overload.png

These are single runs with 24 firms and one gateway, on the usual machine. 0.3.0's host was busy. All but the burst had slightly [flatter constants](reading-once.md#a-second-search-of-the-constants) than today's.

| Load, in capacities | Tokens/s in all | Slowest 1% after the first token | 0.3.0's |
| --- | --- | --- | --- |
| 1.5 | 8,431 | 11.9 | 4,538 and 1.6 |
| 3 | 9,420 | 11.8 | 3,400 and 0.9 |
| 10 | 7,963 | 11.9 | 3,100 and 0.6 |

One gateway does not keep up with the last row's 140 new visits a second beside its streams. Of 12,657 sessions, 36 were refused and 6 failed for the client. Run more gateways if such a load can come.

| Case | Result |
| --- | --- |
| `bench burst`, with a coordinator and a server killed at its height | The slowest 1% kept 10.1 tokens/s. Nine in ten first tokens were as before 15 s after it, though clearing the backlog needs 108 s. The longest 1% of waits were over 44 s |
| `bench peak --batch 10000 --window 40` | The slowest 1% had 19.0 tokens/s, against about 20 alone |
| `bench batch --window 40` | 18,122 tokens/s, twice `peak`'s total |
| 50,000 waiting, with three firms | A gateway grew from 173 to 223 MiB |

The floor is a mean over a session. While a server read one very long prompt for 6.7 s, its other sessions had 2 to 3 tokens/s for 9 s.
