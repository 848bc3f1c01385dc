# The transport

## The problem

A coordinator exchanges one payload with each of 24 firms some 25 to 40 times a second. A payload is a few
kilobytes with short lists, and tens of megabytes with full ones, which take seconds on a 100 Mbit/s link. A firm
must be called silent after 2 s, and a stall must not be visible before it happens.

## Options

24 connections on loopback echoed a payload, both ends in one process, on a shared AMD EPYC machine. The figures are
CPU microseconds for one send and one receive, three runs each. The first row is `wire/channel.py` at 26d18e4; the others
were throwaway scripts.

| Transport | 4 KB | 2 MB |
| --- | --- | --- |
| `asyncio.Protocol` on uvloop | 12.8, 13.1, 12.4 | 3,564, 1,848, 5,313 |
| The same on the standard loop | 10.0, 13.5, 13.5 | 4,568, 3,423, 4,400 |
| asyncio streams on uvloop | 14.9, 11.5, 13.9 | 3,443, 2,882, 3,603 |
| aiohttp WebSockets on uvloop | 16.2, 17.2, 13.6 | 2,320, 1,729, 2,973 |

I expected the bare protocol to win clearly, and uvloop to matter. Neither is so: the system calls dominate, and at
1,000 payloads a second every row costs under 2% of a core. Batching whole passes had already removed the cost.

So speed did not decide. Liveness did. A WebSocket library reports whole messages, and its ping queues behind a large
one, so a healthy firm sending full lists would look dead. A protocol object sees every byte as it arrives. It also
hands over all that one poll of the sockets brought before the engine steps, with no task for each connection.

## Decisions

- **Silence is counted in our own timer's beats**, not read off a clock. A process that was frozen for a minute has
  missed one beat, so it does not drop 24 healthy firms when it wakes.
- **No retries and no sequence repair.** Both ends' mirrors belong to one connection. Every doubt has one cure, which
  is to close it, and so there is one recovery path to test.
- **A full queue closes the connection.** Waiting for it to drain would let one frozen peer hold up the others.
- **Five bytes a frame.** Model, tokenizer and firm are checked once, when a lane opens, and a lane is never reused.
- **Heartbeats are not answers.** A firm is silent if it owes an answer and sends no payload byte, however well it
  heartbeats. A fresh connection does not reset that, or a server that crashes on every request would never be reported.
- **An injected stall blocks the worker's event loop**, so heartbeats and reads stop too, as on a frozen machine.
  The wait that ends a pass is a `time.sleep` in the pass's thread, because uvloop's timers round to milliseconds
  and could release an answer early.
