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

I feared that a 1 s time-out would make overloaded coordinators take each other's sessions in circles. A run of 24 firms
and 400 sessions at a load average of about 60 on 32 cores had no such takeover in four minutes, apart from two sessions
taken from a coordinator that had just been woken. Its pauses say nothing, since they reached 6 s with no fault at all.

One guess was wrong. I gave the others a grace period whenever the store raised an error, but the replicated store retries
inside the call, so a failover looks like one slow heartbeat. The grace now follows a long gap between our own heartbeats.

## A coordinator that has the store but not a firm

It heartbeats well and commits nothing. So each heartbeat names the firms that its sender lacks, and another coordinator
takes the sessions if it has just heard those firms. Working through the cases gave three rules:

- **A firm that stalls does so for everyone, but not at the same instant.** The taker must have heard the firm within 0.6 s,
  while the owner must have lacked it for 1.2 s.
- **A firm that returns reaches one coordinator first**, which would take everything. The taker must have lacked nobody for 2 s.
- **An owner that has lost its sessions asks nothing, so it seems to lack nobody**, and they would bounce back. It goes on
  reporting the lack for 10 s.

With 2 coordinators, 2 firms and 20 sessions, cutting one firm's path to one coordinator paused clients for 1.89 and
1.71 s (towards the coordinator), 1.55 s (towards the firm) and 1.83 s (both ways).

## Smaller choices

- **Shares go by rendezvous hashing.** Each survivor claims only its own, so they need not agree on anything first.
- **The loser lingers for a second.** A worker drops a session's cache when its coordinator closes it. The old owner learns
  of the move from a refused append, often before the new one has opened the session, so it keeps it open a little longer.
- **Sessions are not moved back.** They last seconds to minutes and new ones go to the least busy, so a move would only add pauses.
- **An unknown outcome is retried, not abandoned.** The same batch is written again and the store is then asked what took
  effect. Decided tokens survive an outage, up to 512 a session.
