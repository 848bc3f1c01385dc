# Streams

## The problem

A stream must resume at any token, outlive its coordinator and never show a token that is not
durable. It is also on the path of the headline number: the slowest 1% of sessions are short ones, so
the time from the last commit to the client counts in full. One gateway has to carry 400 to 3,000
streams, and commits come in bursts of one for each session.

## The HTTP library

A throwaway server woke N streams and wrote one 100-byte event to each, 100,000 events in all, to a
client in another process. Both ran on uvloop. Two runs each, in microseconds of server CPU an event:

| Streams | aiohttp 3.14 | Starlette 1.11 on Uvicorn 0.59 with httptools |
| --- | --- | --- |
| 400 | 13.8, 17.0 | 17.2, 17.7 |
| 3,000 | 21.5, 16.4 | 30.9, 27.3 |

At 400 the difference is noise. aiohttp won at 3,000, it gives a handler the transport (which the
slow-reader rule below needs), and the load driver uses its client anyway.

## One list for each session, and no queues

The obvious design gives each reader a queue of events. It needs a policy for a full queue, and a
second code path for the backlog of a resumed stream. We did not build it.

The hub keeps one list of tokens for each session that is being read. A reader is a position in that
list and its own `TextStream`. A resumed stream, a slow reader and a live one run the same loop: send
whatever lies past my position. Under overload, events merge by themselves. That showed in the first
load run, where 72,000 commits reached the clients as 67,358 reads.

The feed may lose commits, so three things send the hub to the store: a commit that starts past the
end of the list, a feed that connects or breaks, and a sweep twice a second over sessions that have
gone quiet. The sweep is for what nobody announces: a coordinator that dies between its last commit
and the broadcast, a cancel on another gateway, a deletion. None of this is on the path of an
ordinary token, and `done` needs no read either, since the reader's `TextStream` reaches the same end
as the coordinator's.

## Measurements and wrong guesses

A gateway process alone, fed by a scripted coordinator at 24,000 tokens/s for 6 s, on a shared
machine, one run each, from `b67641d` on:

| Streams x tokens a commit x bursts a second | CPU | Feed to client, p50 / p99 |
| --- | --- | --- |
| 400 x 6 x 10 | 18% | 14 / 26 ms |
| 3,000 x 2 x 4 | 87% | 131 / 246 ms |
| The same, collecting garbage every 50,000 allocations (`6677318`) | 63% | 92 / 181 ms |

- We expected the socket writes to dominate at 3,000. The profile put more time in `Event.set` and in
  decoding the feed's message, which do next to nothing but allocate: it was the garbage collector,
  started every 700 allocations. With the threshold raised, the write is the largest item.
- We assumed that aiohttp's flow control would catch a client that reads nothing. The test for it
  never saw the stream end: the kernel grew the send buffer and took all 30,000 tokens. Our first
  fix (`fde2f1f`) pinned `SO_SNDBUF` at 32 KiB, and was wrong too. Timing the routes later, a 1.3 MB
  provenance answer took 21 ms once and 950 ms the next time. We blamed the busy machine, then the
  code that builds the answer, where a rewrite gained nothing (29 ms against 27 for 24 firms). The
  real cause: the connection had carried a stream in between and kept the small buffer. With
  `TCP_NOTSENT_LOWAT`, which bounds only what is not yet sent, the same request took 15 ms.
- Creating a session took 6 ms at the median, and 1.1 to 1.6 ms of the gateway's CPU together with
  opening its stream. That was cheap enough to look every key up in the store on every request, so
  there is no key cache and a revoked key fails at once.

## Clients that cannot resume

The OpenAI-compatible routes render the same events differently, and cost the same: 400 streams at
24,000 tokens/s took 19-20% of a core there and 18-20% on the native route, in two alternating runs.
aiperf 0.13 with 50 streams finished 195 chat requests with no error while one of two coordinators
was killed, and 209 completions with no fault injected.

What differs is who may be sent away. A native reader resumes anywhere, so a gateway that is draining
ends its stream at once. A compatible one is kept to its end. Reading the code against the fault
table showed one more case (`29fb5e5`): a gateway cut off from both the store and the coordinators
would have gone on sending heartbeats, so its clients would never have tried another. It now ends
native streams after about a second of that.

## Response times

`python examples/response_times.py D` times the Python client against a running cluster, as one user's history grows. The draft has 4,000 tokens.
These are from `0349380`, on loopback with three firms and SQLite, on a 32-core AMD EPYC at a load of 15 to 20.

| Median of nine, in ms | With 10 sessions | With 10,000 |
| --- | --- | --- |
| The first page of the history | 9 | 13 |
| All of the history | 9 | 1,282 |
| The draft | 11 | 11 |
| Its stream from token 2,000 | 11 | 11 |
| Its provenance | 11 | 12 |
| Its export | 116 | 134 |
