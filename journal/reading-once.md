# Reading each text once

**The problem.** Since 0.3.0 every session has a copy at a second server, which read the whole text again. On `peak` under `large-models` a firm read 2.6 tokens for each one written, where the prompts are about 1.1.
In the simulator's account that was 8 of a token's 51 ms, and the copies' scoring for late homes cost 2 more. A model's study of the rival designs had found this the only large step, and had warned that the rule for standing in must change with it.

## The design

| Choice | Why | Rejected |
| --- | --- | --- |
| The coordinator names a *source* for each slot, at one of its two servers at most | It alone knows who is home, so no two servers can wait for each other | Servers choosing their own backups. Room for copies is the coordinator's to count |
| The receiver asks, and the sender streams | The receiver knows what its prefix cache lent it, and every gap heals by asking again | Pushing from the start, which sends what the copy already has |
| A copy reads what is late by 1.5 s plus twice its own time to read all that is late | Both sides are measured, and a twin that is slow, full or lying needs no rule of its own | A rate that the sender reports. I designed that first, and it needed three more messages |
| One beat at the start of each pass, which says when the next is due | A stall shows about 30 ms after the pass should have ended, for one message a pass | A beat every 25 ms to every twin: 11,000 messages a second from 96 servers |
| The twin tells the coordinator, which orders the stand-in | Its books of debts and parts stay true. The study put the cost of 70 ms more at 1% | Copies that hold every draft and stand in by themselves |
| An alarm is an event, which the next answer ends | With a level, a cut between twins would have each stand in for the other for good | |
| Addresses come from the firm's settings, and state goes only where a server has dialled | The operator holds the root that signs firms' certificates, so an address from a coordinator could lead anywhere | Announcing addresses through the coordinators, which needs less typing |
| A batch of sessions in one call to the model | A call for each session and pass would be about 8 cores over 96 stand-ins | |

The charge came first. `Port` holds each parcel for its size at both ends, in the cluster and the simulator alike. At 128 KiB and 25 Gbit/s a token takes 42 µs of a port, against 60 of a pass.

## Simulated

`enbanc simulate` with every third firm of the conditions, a 30 s window and seed 1. Figures are the slowest 1% and the median in tokens/s, and the first token's p99 in seconds. These are single runs, and differences under 0.5 are noise.
The first two rows had a warm-up of 15 s, so they count more of the opening rush. The others had 20.

| Step | `peak`, 4 servers | `peak`, 2 servers | `workday`, 4 servers |
| --- | --- | --- | --- |
| No link between twins | 16.1, 18.5, 0.9 | 6.7, 10.9, 7.5 | 3.4, 14.0, 7.5 |
| State and alarms | 20.5, 23.5, 0.8 | 11.6, 15.5, 3.1 | 8.1, 19.4, 2.9 |
| The same, with the longer warm-up | 20.6, 23.7, 0.8 | 13.0, 15.7, 3.1 | 12.4, 19.8, 2.7 |
| And no second reading with few sessions, and acknowledgements that leave out the passes (34f39db) | 20.5, 23.6, 0.8 | 13.2, 15.7, 4.9 | 12.3, 19.9, 2.4 |
| And resting copies, one watcher, and prompts spread over passes (`read_share` 0.4, `least_reading` 0.15) | 21.4, 24.0, 1.0 | 14.4, 16.2, 1.6 | 14.3, 20.9, 2.0 |
| And `depth` 0.3 | 21.4, 24.3, 1.1 | 14.3, 16.2, 1.7 | 14.0, 20.7, 1.8 |
| Or the study's constants: `depth` 0.2, `steepness` 3.2, `margin_s` 1, `aim` 0.9, `catch_up` 1.3 | 21.7, 24.2, 1.1 | 14.3, 16.4, 1.7 | 14.4, 20.9, 2.0 |

Spreading the prompts with `catch_up` 1.3, tried on the third row, gave 21.1, 13.2 and 12.8. The fourth row's changes did nothing alone, and together with the spreading and the study's constants gave 21.8, 14.1 and 13.7.
So on two servers neither pays without the other. Also tried: `caution` 1.4 with `aim` 0.82 (20.7, 12.6, 13.7), and `price` 1 with `rush` 0.5 and `caution` 1.2 (21.4, 14.5, 12.8).

I found the fourth row's two faults by counting reads by role. In the rush's first 4 s copies read half as much as homes, since each coordinator had under 16 sessions.
Then they gave up on 18,000 tokens, because an acknowledgement waited for two long passes and the window took that for a slow network.

The study's constants were not kept. They gained nothing beyond the noise. `catch_up` 1.3 made copies too slowly after a loss, which `test_sessions_carry_on_through_the_loss_of_a_second_server` caught, and the flatter need broke three tests of who is favoured.

## On the cluster

`bench peak --conditions large-models --seed 1 --window 40` on 32 cores, in turn with e57d2b1. A star marks a run whose processors waited over 90 s in all for their host.

| Candidate | e57d2b1 | Slowest 1% | Median | First token p99, s | Workers' cores |
| --- | --- | --- | --- | --- | --- |
| State and alarms, as the second row above | 12.5\*, 13.0\*, 14.4 | 11.8\*, 16.6\*, 16.1 | 13.8\*, 19.1\*, 18.5 | 1.20, 1.03, 1.13 | 16.0, 17.1, 18.1 |
| All of the last row above | 12.8\*, 15.1, 15.5 | 20.0, 20.3, 20.2 | 22.8, 22.8, 22.9 | 1.18, 1.24, 1.40 | 15.4, 15.5, 15.3 |

Neither candidate is in the history as it was measured. The first came just before 34f39db, and the second is "Spare resting copies most of their messages" before the transport of large states was merged.
The first pair's host was also slower, as e57d2b1's 14.4 against 15.5 shows.

**My wrong guess** was that copies which answer nothing would free processor time. The first candidate used 3 cores more than e57d2b1, and got 16 where the simulator had 20.5.
A profile was flat: the pass itself was about a third of a worker's time, and the rest was spread over wake-ups, which I estimated at 400 a second. So the second candidate removed wake-ups:

- Work for a server that only keeps copies is joined, and goes four times a second in place of twenty. Parcels wait for the work that names their tokens.
- Passes skip mirrors that need nothing.
- One twin watches each server, not all three.
- States of running sessions go every 150 ms, not 80, and two idle timers tick less.

I did not separate these on the cluster. The simulator, which charges nothing for them, puts the constants at 1 token/s of the 4 gained.

About 1% of alarms were false: 7, 6 and 9 of about 600 in each of the second candidate's windows.

The shipped constants (9c9989d) are `read_share` 0.45, `least_reading` 0.25 and `depth` 0.3. I chose the first two between two simulated settings, for an earlier first token, and did not simulate them. On a quiet host, in turn with e57d2b1:

| Case | e57d2b1 | Slowest 1% | Median | First token p99, s | Tokens read for each one written |
| --- | --- | --- | --- | --- | --- |
| `peak`, `large-models`, at dc94486 | 15.2, 15.4, 15.6 | 19.6, 19.7, 20.0 | 22.3, 22.3, 22.5 | Not recorded | 1.3, from 2.6 |
| `peak`, `two-servers` | 8.6, 8.4, 8.3 | 14.3, 14.1, 14.0 | 16.1, 16.0, 16.0 | 3.09, 2.15, 1.78 | 1.2, from 2.5 |
| `workday`, `large-models` | 5.9, 5.6, 5.7 | 12.7, 12.7, 12.6 | 19.0, 19.2, 19.1 | 2.01, 1.81, 2.45 | 2.2, from 4.5 |

## Wrong values

[The fault check](twins-fault-check.md) showed that a real model believes any finite values. Digests prove only whose text they claim to be. Checking each piece as it comes would cost a token in four.
So the Transformers back end tests given states once, when it first uses them: it computes the last token again, and reads the text if a bit differs. That catches other weights and damage to any earlier state below the top layer.
It misses damage to the top layer alone, and a sender that computed the last token from its own damaged cache. Those show only when two servers score one position.

## Slower networks, and real state

Single runs of bb60af4 gave `peak` 19.9, 17.6 (a busy host), 17.3 and 16.0 at 25, 10, 5 and 0 Gbit/s. e57d2b1 has 15.5.
On a quiet machine a pair of real servers carried 10.0 to 10.2 Gbit/s, with the sender's passes 8 to 13% longer and the receiver's 10 to 12%. The aim was 5%. Their processor time rose as much, so I suspect shared caches and memory, not the interpreter lock.

## A second search of the constants

Fifty simulated runs with eight firms each drew twelve constants from two levels, and I fitted a line. The change in the mean of the slowest 2.5% on `peak`, from the low level to the high one, with an error of 1%:

| `price` | `aim` | `caution` | `margin_s` | `steepness` | `favour` | `depth` | `spacing` | `patience` | `linger` | `keep` | `read_share` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7, 1 | 0.86, 0.98 | 0.4, 1 | 1, 1.8 | 3.6, 5.5 | 0.7, 1.05 | 0.2, 0.4 | 0.3, 0.42 | 0.01, 0.026 | 0.25, 0.55 | 0.08, 0.3 | 0.35, 0.55 |
| -1.6% | -2.0 | -0.3 | -1.6 | -3.1 | -3.2 | -1.1 | 0 | 0.8 | 0.7 | -0.7 | -1.5 |

So I expected about 4% from flatter need (e664d54). The cluster gave 19.85, 19.75 and 20.04, in turn with 19.91, 20.20 and 20.20 without it, and I took it back. Its first tokens were a little sooner: 1.17, 1.14 and 1.10 s against 1.22, 1.25 and 1.13.
Elsewhere it was worse. At 271cdbb `small-drafter` gave 21.69, 21.21 and 20.54, in turn with e57d2b1's 21.78, 22.22 and 21.59. `two-servers` gave 14.03, 13.29 and 13.76, and 18 sessions were queued in one of those runs.

The search's real find was in its outliers. `workday` with seed 3 had slow first tokens of 4 to 14 s whatever the constants. All were the busiest user's, whom a coordinator held back as [over her share](fair-shares.md).
She now has four times the burst while her share of the whole cluster is under a fifth. In a simulation with three firms, which had the flatter need too, the first token's p99 went from 5.8 to 1.5 s. The cluster then gave 1.69 s with that seed.

## What a hand-over costs, and what is checked

| Question | Answer |
| --- | --- |
| Who sees the state? | It reveals the model, so it goes only to the addresses in this list, in mutual TLS, and only if the certificate there is your firm's. No coordinator learns them. |
| How quick must the network be? | A token's state times the tokens that a server reads and writes. Under `peak`, a model of 8 billion parameters in 16 bits needs about 6 Gbit/s a server. |
| What does it cost? | For each gigabyte, about 1.6 CPU seconds at the sender and 3 to 5 at the receiver, in up to three processes for each twin. That is from `python -m enbanc.lab.bench.twins` on a shared machine, where a pair carried 4 to 8.5 Gbit/s and passes took 3 to 14% longer. Run it on yours. |
| What if it is slower, or cut? | A copy reads whatever has been late for 1.5 s plus twice the time that reading would take. After 4 s of silence the two are no longer linked. |
| What is checked? | Each piece's model, size and whole prefix. One session in a hundred is still read and scored by two servers. After a dispute, every server that has taken state reads all its texts again. |
| And the values? | The Transformers back end computes the last token again when it first uses them, and reads the text if a bit differs. Damage that this misses, or any with another back end, shows only when two servers score one token. They are then in dispute. |
| What of deletion? | A copy is an open session like any other, and is erased like one. |

Linked servers also watch each other. One whose beat is 30 ms late is reported, and its copies stand in until it has caught up.
