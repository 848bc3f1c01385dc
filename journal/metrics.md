# Histograms, and a firm's view of its servers

A model that played the operator of 0.3.0 (e57d2b1) found no series for first tokens, gaps or the store, and no dashboard. A firm saw only up or down.
All of monitoring could cost 2% of the headline speed, with gateways and workers already short of processor time.

Times below are a thread's processor time, the median of five, on a shared machine at a load of about 100 (46dd595 and the commit that adds this entry).
No full benchmark was run with and without them: its noise is far above these costs.

## Who times a session

| Option | For | Against |
| --- | --- | --- |
| Each stream | It is what a reader saw | A session counts once for each reader and reconnection, and not at all if it is polled |
| Its coordinator | No cost at gateways | It cannot see the gap that matters most, its own loss. The first token needs a gateway's clock. Every gateway repeats it, so sums are wrong |
| **The gateway that accepted it** | One clock from request to end. Gateways add up, as vLLM's replicas do | A gateway's crash drops its open sessions. No commit tells of a cancellation, so entries need a sweep |

Only the last was built. The coordinator was the first plan, until we saw that every gateway already hears every commit.
A commit costs 0.57 µs, so under 0.6% of a core at 10,000 tokens/s even if each token came alone. An observation takes 1.49 µs in
`prometheus_client`'s histogram and 0.30 µs in a plain list, so the library only formats them.

Bulk work and whole contracts wait by design. Without the label `tier`, either would set off the alert on first tokens.
That alert cannot see a session that has no token yet. `QueueLong` and `NothingCommitted` cover those.

## An hour on the status page

Four times as many points would have made each report four times the work, every 2 s, on a gateway's loop. So readings stay 5 s apart, and four merge into
one point. A point keeps each gauge's highest reading: with the last one, a pause of 10 s would be missed half the time.

## Dividing a pass

A model reads and scores in one call, so no timer can part them. The worker already fits the cost of one more token, for its budget. A pass's tokens get that much each,
and the rest is fixed. Against injected costs, with 24 sessions for 53 s:

| Server | Reading, shown / injected | Scoring | Fixed |
| --- | --- | --- | --- |
| 40 ms and 200 µs | 11.0 / 11.1 s | 12.4 / 12.5 s | 29.4 / 26.1 s |
| 20 ms and 60 µs | 5.8 / 5.8 s | 10.2 / 10.3 s | 31.9 / 26.6 s |

Fixed time also takes in any wait for a processor. Stand-ins charge both kinds of token alike. A real model may not, and that was not measured.
The first server was idle for 1% of the time with only 13 sessions, so "busy" would have been a misleading figure of room. The accounting costs 2.4 µs a pass.

## Whether a server can be stopped

A server cannot tell: without `twins` it does not know that it has any, and with them not which models, caps or coordinators they have. So each coordinator answers, in a field of the
echo that it already sends. It does so only when asked, since 96 servers report twice a second to each. An older coordinator ignores the question, which shows as unknown.

## Reaching it

Requiring the metrics port would mean a restart in order to ask whether a restart is safe. A socket file does not fit long paths, and firms are told to copy that folder.
So it listens on a free loopback port, and writes that and a secret beside its key. The metrics port is off by default because it has no key. If that port is taken
the server logs it and serves on, since its exit could pause the consortium.
