# Admission

## The problem

Three demands pull against each other. All 3,000 lawyers at once must start without waiting, and
under Zipf the busiest of them holds about 12% of the sessions. One user with 400 sessions on an idle
cluster, as any load tool with one key is, must not be refused. And one user's bulk job must not slow
everybody else.

## Options

| Option | Built | Why not, or why |
| --- | --- | --- |
| A fixed cap for each user | No | It would have to be over 350 for `all-hands`, and a bulk job of that size doubles `peak` |
| A rate limit on requests | No | The cost is in open sessions, and one may run for seconds or minutes |
| A durable queue of `queued` sessions | No | It needs a scheduler that all coordinators agree on, and a refusal or a client that gives up would leave sessions behind. The stock OpenAI client retries with no idempotency key |
| A share of the open sessions, once the cluster is busy | `12c184b` | It needs no idea of capacity beyond "busy", and the same 16% serves 400 sessions and 3,000 |

The request waits in the gateway before its session exists. Gateways share no state but the store's
count of open sessions by user, which each reads twice a second, and twenty times a second while
someone waits. Two gateways can therefore overshoot for half a second. We accepted that: the limit
protects speed, not correctness.

## What a bulk job costs the others

The first try was at full size: `peak` on 4 firms plus one user with 2,000 lanes. The machine's load
rose from 35 to 81 on 32 cores during the three runs, so their speeds (11.1 tokens/s alone, 1.6 and 1.2 with
the bulk job) say little. But one count was clear. With admission on, 756 sessions were open where we
expected about 480. The bulk job had started before the others, filled the idle cluster to 450, and
kept those places, since admission never takes one back. We had only thought about a job that comes late.

So the rule has a second half, in the engine (`4c7749f`): a user above the same 16% gets smaller draft trees.

To keep the CPU out of it, we then measured a tenth of the load on firms that take ten times as long
for each token: 4 firms, `peak` in 40 lanes, a bulk job of 200 lanes, `busy_sessions` 45, a 45 s
window after 25 s of warm-up, at `4c7749f`. The speeds are the other users', in tokens/s, for seeds 1 and 2.

| Bulk job | Open sessions | Slowest 1% | Median |
| --- | --- | --- | --- |
| None | 40 | 21.4, 20.3 | 24.0, 23.4 |
| Starts after the others | 48 | 18.6, 18.4 | 22.1, 22.7 |
| Starts before the others | 48 | 18.9, 18.7 | 22.7, 23.4 |
| Admission off, the engine's half alone | 240 | 10.1, 10.9 | 15.1, 15.2 |

Smaller trees alone are not enough, since every session costs at least one node a round and a prompt
to read. With both halves, a bulk job five times the size of everyone else costs the slowest 1% about
a tenth. That is not nothing: it is the price of the 16% that the job may still hold, and a share much
lower would make the busiest ordinary user wait.

The row for an early start flatters. Its sessions had 400 tokens, so the places that it took first
were given back before or early in the window. A job of very long sessions keeps them for minutes,
and then only the engine's half protects the others. We did not measure that.

## Other ways for one user to slow the rest

- Long prompts are tokenized on two threads, one at a time for each user. A 1 MB prompt took 1.2 s,
  and held up the main thread for 6 ms at most.
- A request that would find the queue full is refused before it is tokenized. The full-size run made
  9,437 refusals, and each had been tokenized first.
- A slow reader holds a position in a list and a bounded buffer; see [streams](streams.md).
