# Shares of a gateway

## The problem

Admission counted sessions, and nothing counted anything else. This is `34a7c3e` on SQLite under the cases of
`bench heavy`, measured as in [its method](fair-shares.md#the-benchmark-summed-up). Memory is not
given back at once, so a row includes what earlier ones left.

| Case | Others' tokens/s | First token, p50, s | Slowest key check, s | Peak MB |
| --- | --- | --- | --- | --- |
| `nobody` | 34.5 | 0.17 | 0.01 | 166 |
| `lists` | 18.5 | 16.52 | 20.06 | 4,571 |
| `searches` | 21.7 | 10.84 | 6.87 | 1,796 |
| `stop-readers` | 17.5 | 10.35 | 15.16 | 1,692 |
| `bodies` | 20.4 | 10.32 | 4.53 | 4,567 |
| `many-exports` | 32.0 | 0.28 | 3.09 | 2,388 |
| `live-readers` | 31.9 | 0.66 | 7.88 | 2,137 |
| `unread-answers` | 34.1 | 0.17 | 0.23 | 1,654 |
| `nested-bodies` | 18.7 | none in time | 30.03 | 2,652 |
| `matters` | 18.2 | 12.46 | 10.03 | 2,031 |
| `small-requests` | 31.7 | 1.21 | 1.06 | 1,612 |
| `nobody` | 33.5 | 0.18 | 0.04 | 1,608 |

## Options

| Option | Built | Why not, or why |
| --- | --- | --- |
| A limit of requests a second | No | One request costs from 0.3 ms to about a second |
| A price for each route | No | A new route, or a costly argument to an old one, would be free until somebody noticed |
| Charging a request's wall time | No | A slow store would put ordinary users in debt |
| Pausing a debtor at any `await` | No | It could stop inside a lock that others need, and a thousand half-done requests would all be in memory |
| Measuring each step of the handler, and pausing only at chosen points | `d70f18e` | Every route is charged without knowing it. Eight turns a user bound her memory, and in debt she gets one, so that each request is charged before the next starts |
| Interrupting abandoned SQL | No | The store never cancels a PostgreSQL statement, for durability's sake. Short statements make it needless |

The share is a fixed quarter of a core, not whatever is idle. An event loop that is kept full adds a heavy step to each
of another request's many waits, however fairly the steps are ordered. The price is that several bulk jobs at one gateway
get a quarter between them. In 20 s each of `peak`, `bursts` and `all-hands` on three firms, nobody was held back at all.

Stop strings were checked token by token, also for a backlog of thousands. They are now checked once for the whole backlog,
which is halved only if it holds a match. That change was not measured by itself.

## What the first version got wrong

All four were mended in `d0c41da`. The figures are from a probe with no lawyers, on two firms.

| Mistake | Before | After |
| --- | --- | --- |
| A cancelled request is a reference cycle that holds its body, and Python collects by counting objects. The gateway now collects whenever it has grown by 96 MB | 2.1 GB after 1,000 abandoned bodies | 410 MB |
| Every charge was capped at 0.4 s, to forgive a frozen process. Tokenizing 1 MB costs more. Thread time is processor time and needs no cap | 0.92 of a core | 0.57, most of it her first eight bodies |
| Parsing a request and checking its key happen outside the handler, and were free | 0.89 of a core under 3,000 small requests | 0.32 |
| A refused connection was held for a second after its answer. Behind a proxy, the next request on it may be another user's | Not measured | The wait comes before the answer |

The first showed as 4.2 GB in the export case, and was taken for an error of measurement when it did not repeat.
The case before it was the bodies, which alone reproduced 2.1 GB. The benchmark now watches memory until the heavy user's clean-up is done.

## Not done

Memory was measured, not capped. Four heavy users sending 1 MB bodies together took the gateway to 770 MB.
A user's writes are bounded by her turns, but their time in the store is not charged.
In the 15 s windows on PostgreSQL, the heavy user's own floods of lists and searches got no answer at all.

## The cases at 5b9b6e0

Each cell is SQLite / the replicated store. These are single runs with `--window 15`, on four firms under the reference conditions and one coordinator.
The 32-core machine was busy with other work, which moves the speeds by about a tenth.

| Case | The heavy user | Others' tokens/s, each | Their first token, p99, s | Slowest key check, s | Gateway and its children, peak MB |
| --- | --- | --- | --- | --- | --- |
| `nobody` | Nothing | 53.3 / 49.4 | 1.08 / 0.97 | 0.04 / 0.08 | 254 / 199 |
| `lists` | 200 lanes list 200 sessions with long prompts | 48.9 / 44.7 | 1.01 / 1.00 | 0.15 / 0.41 | 302 / 216 |
| `searches` | 400 lanes search 20,000 sessions, and hang up after 2 s | 51.9 / 42.9 | 0.96 / 1.10 | 0.09 / 0.34 | 307 / 218 |
| `stop-readers` | 1,000 read a finished session with 16 long stop strings | 58.9 / 52.9 | 0.90 / 1.01 | 0.44 / 1.66 | 305 / 226 |
| `bodies` | 1,000 send bodies of 1 MB | 48.5 / 54.1 | 1.22 / 1.26 | 0.26 / 0.53 | 523 / 427 |
| `many-exports` | 100 export to Word | 52.9 / 48.8 | 1.03 / 0.98 | 0.03 / 0.28 | 511 / 426 |
| `live-readers` | 1,000 follow one running session | 51.0 / 53.1 | 1.09 / 1.06 | 0.15 / 0.20 | 411 / 295 |
| `unread-answers` | 1,000 ask for a long session and never read it | 52.4 / 53.9 | 1.02 / 1.05 | 0.09 / 0.14 | 541 / 426 |
| `nested-bodies` | 1,000 send 1 MB of empty JSON lists | 59.5 / 53.0 | 0.91 / 1.22 | 0.34 / 1.22 | 474 / 357 |
| `matters` | 200 list her 2,000 matters | 55.1 / 55.6 | 1.02 / 0.91 | 0.02 / 0.07 | 429 / 304 |
| `small-requests` | 3,000 ask for `/v1/me` | 47.8 / 46.3 | 1.05 / 1.39 | 0.34 / 0.33 | 429 / 312 |
| `nobody` | Nothing | 52.2 / 54.3 | 0.98 / 1.07 | 0.02 / 0.06 | 420 / 303 |

## The busiest ordinary user's turns

In `all-hands`' opening rush, only the busiest user's first tokens went on waiting 12 to 14 s. I blamed the coordinators' shares, but six simulated rushes never held her back,
and neither did two real ones on a quick store. Her requests were waiting for her eight turns, each of which lasts through the store's reads.
With the store 60 ms away (3,000 lanes, four firms of four servers, eight coordinators and four gateways on five machines):

| | Her longest first token | The others' | Slowest 1% of all |
| --- | --- | --- | --- |
| Eight turns | 9.5 s | 3.9 s | 9.2 |
| And 64 for small submits and streams (57c2e64) | 3.1 s | 3.1 s | 14.2 |

Raising the eight would have let as many more lists, exports and large bodies be in memory. Giving up the turn during a read would have needed a second queue.
The run in which it was first seen, with 24 firms and an overloaded store, was not repeated.

## The cases on quiet machines

1ed2c8c, single runs with `--window 60` on 8-core virtual machines, with four firms and one coordinator. Each cell is SQLite / the replicated store.

| Case | Others' tokens/s, each | Their first token, p99, s | Slowest key check, s | Peak MB |
| --- | --- | --- | --- | --- |
| `nobody`, four runs | 52.3 to 54.3 / 53.8 to 55.5 | 0.89 to 0.97 / 0.92 to 0.99 | 0.07 / 0.14 | |
| `lists` | 52.7 / 58.0 | 0.95 / 0.97 | 0.03 / 0.13 | 310 / 226 |
| `searches` | 57.9 / 57.6 | 0.94 / 0.96 | 0.07 / 0.12 | 297 / 221 |
| `matters` | 56.0 / 59.6 | 0.94 / 0.87 | 0.03 / 0.14 | 298 / 222 |
| `stop-readers` | 57.4 / 52.5 | 0.89 / 1.02 | 0.36 / 0.52 | 306 / 230 |
| `bodies` | 52.4 / 54.7 | 0.99 / 1.13 | 0.28 / 0.49 | 520 / 430 |
| `exports` | 52.1 / 52.4 | 0.97 / 1.00 | 0.11 / 0.06 | 276 / 217 |
| `many-exports` | 53.0 / 54.2 | 0.99 / 0.95 | 0.16 / 0.09 | 323 / 280 |
| `live-readers` | 51.3 / 58.5 | 1.10 / 1.02 | 0.64 / 1.00 | 305 / 265 |
| `unread-answers` | 51.8 / 55.2 | 0.98 / 0.98 | 0.43 / 0.35 | 418 / 381 |
| `nested-bodies` | 53.1 / 54.4 | 1.07 / **3.01** | 0.83 / 2.64 | 365 / 326 |
| `small-requests` | 57.2 / 54.9 | 1.00 / 1.13 | 0.65 / 0.50 | 320 / 278 |

One such nested body holds the loop for 0.1 s, and eight were parsed before the first was charged. Charging each first gave 1.74 and 2.37 s, still a miss.
So a body with over 50,000 opening brackets is now refused unparsed (9a2c358). On the replicated store at 9475897, in one 60 s run on six shared cores, the others then had 52.8 tokens/s beside 52.0 and 54.6,
and first tokens within 1.03 s beside 1.00 and 0.97. The slowest key check took 0.53 s, the gateway peaked at 384 MB, and all her 4,738 answers were 400.
