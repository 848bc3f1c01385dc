# Ownership and fencing

## The problem

With one coordinator, a crash stopped everything until it had restarted, which was about 3 s on a quiet machine, and a
frozen one stopped everything for good. The goal was a pause under 3 s for a kill, a freeze or a cut in either direction,
with clocks that may be minutes wrong.

## Safety first, and apart

The store accepts an append only at the session's epoch and next position. That condition is the whole of safety.
Everything about who takes a session and when is in `coordinator/ownership.py`, and can be wrong at the cost of time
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
