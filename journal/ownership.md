# Ownership and fencing

## The problem

With one coordinator, a crash stopped everything until it had restarted, which was about 3 s on a quiet machine, and a
frozen one stopped everything for good. The goal was a pause under 3 s for a kill, a freeze or a cut in either direction,
with clocks that may be minutes wrong.

## Safety first, and apart

The store accepts an append only at the session's epoch and next position. That condition is the whole of safety.
Everything about who takes a session and when is in `coordinator/ownership/`, and can be wrong at the cost of time
alone. This let me use short time-outs and even an unchecked hint.

Two simplifications follow from the text being a function of the prefix. A takeover hands nothing over: the new owner
reads the committed tokens and decides the rest again. And a new session needs no claim, since the gateway writes its first
owner when it creates it, which saves an fsync before the first token.

## When to take over

| Option | Outcome |
| --- | --- |
| Leases with an expiry time | Not built. It compares clocks, and after a store outage every lease has expired at once. |
| Heartbeat counters, timed on the watcher's clock | Not built. A watcher that was itself frozen or cut off wakes to find everyone dead. |
| Heartbeat counters, timed in the watcher's own accepted heartbeats (c388c99) | Kept. Without the store, a watcher's time stands still. |
| The same, and a gateway reports a refused connection (dda0553) | Kept. It removes the wait after a crash. |

The longest gap between commits that any client saw, with 3 coordinators, 4 firms and 40 sessions under the reference
conditions, on a shared machine:

| Fault | c388c99 | dda0553, with two servers a firm |
| --- | --- | --- |
| None | 0.95 s | 0.75 s |
| SIGKILL | 2.04 s | 0.62, 0.56, 0.57 s |
| SIGSTOP for 6 s | 1.16 s | not run |
| SIGTERM | 0.78 s | not run |

The second column has fewer stalls too, so it flatters the hint. The logs isolate it: the takeover began 7, 214 and 12 ms
after the gateway lost the connection, where four missed heartbeats take at least 750 ms.

With 24 firms, 400 sessions and running ahead (78c257a, load average 13 to 16 on 32 cores, one run), the longest gap was
1.3 to 2.0 s with no fault, 1.7 s for SIGKILL, 2.3 s twice for SIGSTOP and 2.7 s for SIGTERM.

## Overload looks like death

This section and the next two describe the rules up to 5b9b6e0. [The redesign](#the-redesign) replaced them.

I feared that a 1 s time-out would make overloaded coordinators take each other's sessions in circles, and at first
dismissed it: four minutes at a load average of 60, still in lockstep, showed none. That was wrong. With running ahead and
a load average over 100, two coordinators passed 400 sessions back and forth eleven times in 31 s. Adopting them
blocked the new owner for over a second, so it looked dead in turn. So a coordinator that had lost sessions doubled its
patience, up to 16 s, and relaxed after about 10 s of calm.

That punished real faults too. Two coordinators frozen in turn, every 6 s, paused clients for 1 s at first, then 2.2 s, then 4 s.
Overload has a sign of its own: the sessions are lost just after they were taken. Since ddc8e69 only a loss within eight
rounds of a takeover raises the patience, and it raises it fourfold. The same test then gave at most 1.4 s, but for the case below, and four freezes in turn
at 400 sessions 2.1 to 2.3 s.

The raised patience still outlived its reason. In an outside check on separate machines, sessions had bounced between three coordinators, and one was frozen 20 s later.
A healthy one took none of its share, so 97 sessions stood for the whole freeze of 9 s. Its patience, 64 rounds by our reading of the logs, applied to any silence for 26 s.
It now excuses only a silence that begins within 10 s of the loss. A unit test reproduces the case (c90fc53).

That is not the whole cure. In a run with a fault every 15 to 20 s, made before the change, two freezes got no takeover at all, and one of them began within 10 s of a loss.
The root is that healthy coordinators miss a second of heartbeats, which the first release's runs did not show. We suspect the longer steps of a coordinator that now serves twice the tokens,
or a store node of two vCPUs near saturation, and did not tell which. We did not lower the cap on patience, since untested it could as well restart the circles above. The next thing to try is a heartbeat that does not share the engine's loop.

In that small test, which uses SQLite, two freezes of 24 still paused clients for as long as they lasted, and one log showed no takeover at
all. The test stops a node's children too, so the likely cause is a writer stopped while it held the database's lock. It did not
recur while I watched the locks.

The links had the same fault: workers hung up on a coordinator that was blocked for 4 s, which made it send 24 snapshots.
A blocked process's kernel still acknowledges bytes and a lost path does not, so the worker now leaves the 4 s to
`TCP_USER_TIMEOUT` and waits 30 s for mere silence. Both cures have unit tests; I did not repeat the starved run.
A later attempt on two cores never got as far as starting.

## A slow store

Another guess was wrong. I gave the others a grace period whenever the store raised an error, but the replicated store retries
inside the call, so a failover looks like one slow heartbeat. The grace now follows a long gap between our own heartbeats.

## A coordinator that has the store but not a firm

It heartbeats well and commits nothing. So each heartbeat names the firms that its sender lacks, and another coordinator
takes the sessions if it has just heard those firms. Working through the cases gave these rules:

- **A firm that stalls does so for everyone, but not at the same instant.** The taker must have heard the firm within 0.6 s,
  while the owner must have lacked it for 1.2 s. That was not enough: with no fault injected, one coordinator once took 267
  sessions from both others. The likely cause, which a unit test reproduces, is a note written at the end of a stall and read just
  after it. Since 78c257a the taker must have heard the firm in each of its last four rounds.
- **A firm that returns reaches one coordinator first**, which would take everything. The taker must have lacked nobody for 2 s.
- **An owner that has lost its sessions asks nothing, so it seems to lack nobody**, and they would bounce back. It goes on
  reporting the lack for 10 s.
- **A server that is behind must answer everybody.** The pass budget serves the most urgent sessions first, and a coordinator with none of those got no message at all, while its peers heard the firm well.
  Two runs on `peak` each had such a takeover, and one with 96 firms had a storm: 85 s of takeovers and a slowest 1% of 0.18. One coordinator machine was also short of CPU in that run.
  A server now sends an empty answer to every coordinator whose work waits (90f4a4a).

That did not cure the storm. Two more runs with 96 firms gave 7.8 and 4.8, where 0.1 had 18.5 with eight coordinators, not six. Each storm began with one coordinator lacking one firm that the others heard,
and we do not know why it did. Four firms shared a capped link there, and a server's backlog goes out in a burst, so TCP retransmission is a suspect. The move then feeds itself: the losers are shunned for 10 s,
so the sessions pile up on the few who remain, until those fall silent too. We would next try moving sessions only for a lack of several seconds, and never to a coordinator that is already the busiest.

With 2 coordinators, 2 firms and 20 sessions, cutting one firm's path to one coordinator paused clients for 1.89 and
1.71 s (towards the coordinator), 1.55 s (towards the firm) and 1.83 s (both ways).

## The redesign

An outside check of 5b9b6e0 measured what I had only guessed at, with 96 firms on 32 machines: 28 takeovers in 8 minutes with no fault.

- **A heartbeat was one of six trips to the store in a row**, and each waited behind the firms' answers. The rounds that got a healthy coordinator declared dead took 0.9 to 3.2 s, with no step over 0.11 s.
  The store's client timed its barrier on the same loop, blamed the store, and took more trips.
- **"Lacks a firm" was always a firm that stalled in two passes running**, with a pass between that answered only some coordinators. There was no retransmission, so that suspect was innocent.
- **A wary coordinator still counted as an heir**, so its share stood for 5 to 7 s.

Each old rule had answered one of these symptoms. 5481b75 removes the causes instead.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where do heartbeats run? | On a thread with its own loop and connections, one write each. They stop when a probe on the engine's loop is 1.5 s old. | A process would not share the interpreter lock, but kernels and sockets release that often enough. Claims run on the thread too, or a takeover would take six slow turns. |
| Is the link or the firm at fault? | A ping, in place of the heartbeat on any link that has brought no scores. A coordinator is cut off after four rounds in which its echo is overdue and another's is fresh. | Owed answers, as before: they mix the link with the firm's queue, and an idle coordinator has none, which is what needed shunning. |
| Is this coordinator slow? | The time by which its probes are late, less all that the process computed meanwhile, against the median of the others. | The loop's lag. It also rises with load, so an idle peer would be handed an overload and hand it back, and one heavy session would tour the cluster. Lag only steers new sessions. |
| When is a slow one well again? | While it is empty it keeps half a core busy, and the same test goes on. | A time-out, which is shunning again. With no load it would pass at once, since schedulers serve an idle process promptly. |
| Who moves the sessions? | The owner asks in its note, and heirs claim as they do from the dead, at most 64 a round. | The owner could write the transfer itself and save a round, but that is a second mechanism, and only the heir knows its own pace. |

Nothing in the last column was built; the reasons are arguments, not measurements.

A tally goes below zero while nobody hears a firm, so a firm that returns has up to 3 s to reach everybody. The grace after a gap in our own heartbeats now applies only if nobody else's went on meanwhile.
Otherwise a coordinator that had just thawed would be counted as an heir and abstain, which is the wary heir again.

### Measured

These are single runs of 5481b75 with `peak`, on virtual machines: 24 for the firms (2 vCPUs, or 4 with four firms on each), six coordinators on 2 vCPUs each, PostgreSQL on three of 4, a gateway and the load.
Round trips and caps were set in the network. The machines' speeds differ, and their host took 1 to 7% of the coordinators' time. No compared session differed from the reference.

| Case | 5b9b6e0, in the outside check | Goal | Measured |
| --- | --- | --- | --- |
| No fault, 96 firms, 20 minutes | 28 takeovers in 8 | No move | None, in 32,627 sessions |
| The same, 24 firms | | No move | None, in 47,388 sessions |
| All six stopped for 80 ms in every 100, for 40 s | | No move | None |
| One killed at 4,000 sessions | Two more takeovers | Only its own move | Only its 721, within 0.8 s |
| Longest pause, each frozen in turn for 9 s | 3.6 to 12 s | 2 s more than the 1.9 s with no fault | 3.06 s |
| The same, cut in turn: from everything, from the firms, from the store, and one way from one firm | | The same | 3.00 s |
| Slowest 1%, one stopped for 80 ms in every 100 | 41% of the usual, on one machine | 80% | 32.8 against 35.0, or 94%. Its 58 sessions moved once. |
| The same, with nine busy loops on its two vCPUs instead | | 80% | 29.2, or 83%. Nothing moved. |
| Slowest 1%, `96-firms` | 4.8 to 23 | 18.5 in every run | 19.5 in 90 s, but **15.0** in the 20 minutes |

The last is a miss. In pieces of 90 s the long run gave 12.0 to 21.3, with a median speed of 29 throughout the run. Coordinators took 0.8 of a core, and in a later run the two whose host took most from them
wrote 23 to 30 tokens a second for a session where the others wrote 28 to 36. That is too little starvation for a move, so [the cost of an answer](answer-path.md) is what is left to cut.
With that cut, one run gave 23.3. Four more, with the square below and the engine of 6d29a4c, gave 19.5, 18.8, **17.5** and 18.8; the host had just been taking two fifths of one coordinator's machine. Nothing moved in any.

### Steering new sessions

The measure of starvation is a lower bound, and a loose one for a loop that is never idle. That machine was never called slow, so only the gateway's choice could help its sessions.

| A coordinator's share falls with | Four servers a firm, that machine among the six | 24 firms, nine busy loops beside one | 24 firms, no fault |
| --- | --- | --- | --- |
| Its lag plus 50 ms (5481b75) | 11.1; it kept about 52 sessions of 400 | 29.2 | 35.0, 33.6, and 32.4 in 20 minutes |
| The square of its lag plus 10 ms (38d38c1). Kept. | 13.0; about 35 | 31.7 | 31.2, 32.9 |

The figures are the slowest 1%, from single runs. The first column is 1b82dda under `old-accelerator` with the public drafter, and its median was 19.5 both times. The square may cost a healthy cluster a little, but that is within the spread of these machines.
The sessions that remain on a robbed machine still run at two thirds of the others' speed. Timing a turn of the loop in which it cannot idle would measure starvation exactly, and is the next thing to try.

The first version hurried a heartbeat whenever the list of lost firms changed. When 24 links came back one by one, rounds came 50 ms apart, and four of them could have passed for a second of the others' silence.
Nobody was accused, but only the start of trouble hurries one now (84f8f90).

The simulation of faults now draws users, room and caps, and loses the request or the reply of a commit (625de96). Holding a commit up at random did not catch an append that is settled without its epoch in 300 seeds, since the heir must
reach exactly the same token meanwhile. A fault that waits for the heir caught it in 2 seeds of 120, and is now drawn twice as often. Its sessions are too short to be sent back to the queue for their user's debt.

### A slow or shared machine

A probe now also times a fixed piece of work, and a turn of the loop in which it cannot idle. Together they give the machine's *pace*, which does not grow with load (fbca963). A coordinator hands over if its pace is a quarter worse than the
others' and it lags twice as much. Lag alone would send a heavy session on tour, and pace alone would idle a slower machine that keeps up. It returns when its pace does, or when the others lag half as much as it did.

The first version asked for 15 ms of lag for 1.5 s. On separate machines one coordinator, which lagged 9 to 11 ms against the others' 5 to 9, then handed over five times in four minutes of other machines' faults. It now takes 20 ms for 5 s (7fce07b).
That has unit tests only.

These are single runs of `peak` on 13ae7f9, on 35 virtual machines with six coordinators. Windows were only 30 to 50 s, and one or three sessions of each were compared with the reference.

| Case | Slowest 1% | Moves |
| --- | --- | --- |
| `96-firms`, three runs | 24.0, 25.5, 25.4 | None |
| 24 firms, no fault | 32.5 | None |
| Nine busy loops on one coordinator's two vCPUs | 35.1 | Its 49, once. It took new sessions again after 12 s, with the loops still running |
| One stopped for 80 ms in every 100 | 33.1 | Its 57, once |
| One stopped for 4 ms in every 10, as by its host; then two others frozen in turn | 32.8 | Its 41, once, and those of the frozen |

Each starving began in the warm-up, so the windows hold little of the time before the move. The two freezes paused sessions for 3.5 and 2.3 s, against 2.4 with no fault.

### Faults of a coordinator's network

The outside check left five breaches untraced, and its logs were not kept. So these causes come from reading the code and repeating the faults.

**A takeover threw caches away.** The heir placed sessions by its own load, and those that changed home were read as new prompts, in order of urgency for each token. So the longest waited behind every short one. Simulated on `workday` with two
servers at 60 µs, a takeover after 1.9 s paused sessions for up to 6.8 and 5.3 s. Sent [to the servers of their last token](lost-servers.md#going-back-to-the-cache), they paused 2.9 and 2.7.

**Only a whole firm could be lost.** A coordinator that lost one server, or a fifth of its packets, stayed and had the twins read everything. A server that owes an answer must now echo for itself (a570d99). The complaint ends when its link is closed, so a
server that is never connected to one coordinator does not idle that one.

On separate machines, with `workday`, four servers a firm and one trial of 12 s each, pauses were up to 1.9 s between faults:

| Fault | Longest pause, s | Moves |
| --- | --- | --- |
| A coordinator cut from the firms, one way | 3.8 | Its own, after 1.9 s |
| It loses a fifth of its packets | 2.2 | None of its own, so the new rule played no part |
| Two coordinators cut from two firms | 3.4 | Theirs, after 1.5 s |
| One frozen, for 8 s | 3.4 | Its own, after 1.0 s |

The check had fewer servers, more links for each coordinator and a heavy user, so this does not show that its three breaches under packet loss are gone.

### The goals again

The outside checker repeated them on 9b53c4d, with 24 firms under the reference conditions, six coordinators and the replicated store on 18 virtual machines. Each row is one run.

| Case | Goal | Measured |
| --- | --- | --- |
| No fault, 20 minutes of `peak` | No move | None, in 49,262 sessions. The slowest 1% was 33.4, and the longest pause 2.4 s |
| All six stopped for 80 ms in every 100, for 40 s | No move | None |
| One killed at 4,000 sessions | Only its own move | Only its 755, within 1.4 s |
| Each cut in turn for 9 s: from everything, the firms or the store, or one way from four firms | 2 s more than with no fault | 2.4 to 2.9 s, against 1.8 in the minute before the faults |
| Each frozen in turn for 9 s | The same | 2.2 to 3.1 s, and once **4.1**. Eight sessions also moved as `slow` |

### After a thaw

On 9b53c4d, with coordinators frozen in turn for 9 s on separate machines, the longest pauses were 2.2 to 3.1 s and once 4.1, against 1.8 with no fault. The outside checker traced two faults:

- **The wary heir was back, by a race.** A coordinator that had just thawed claimed its share after 3.3 s, the grace for an outage of the store. It judged its gap by the next listing, which could be from
  before the freeze, or could follow one that had already shown the others' progress. It now uses a listing asked for after the late heartbeat, and remembers being outrun. Our first fix forgot the gap if that listing failed, which a reviewer caught.
- **It then handed over as slow,** 5 s after the thaw. The one probe that spanned the freeze had set its lag to 9 s. A probe so late that the heartbeats had stopped no longer counts.

On 857e555, with four large servers a firm, the six pauses were 2.3 to 3.3 s, and nothing moved as slow.

## A firm that returns

In lockstep, 400 sessions resumed 1.6 s after a 60 s absence, with flat memory. Running ahead broke that: the trees grew to
their cap meanwhile, by 100 MB a coordinator, and the return cost one giant pass and one giant redraft. Clients waited
5.9 s with one coordinator, and over 12 s with three. The engine now stops drafting once nothing has been decided for 1.5 s. With 6
firms and 60 sessions the wait was then 1.0 and 1.4 s.

## Smaller choices

- **Shares go by rendezvous hashing.** Each survivor claims only its own, so they need not agree on anything first.
- **The loser lingers for a second.** A worker drops a session's cache when its coordinator closes it. The old owner learns
  of the move from a refused append, often before the new one has opened the session, so it keeps it open a little longer.
- **Sessions are not moved back.** They last seconds to minutes and new ones go to the least busy, so a move would only add pauses.
- **An unknown outcome is retried, not abandoned.** The same batch is written again and the store is then asked what took
  effect. Decided tokens survive an outage, up to 512 a session.
