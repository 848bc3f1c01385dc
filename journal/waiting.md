# What a wait of minutes does to clients

With [the durable queue](../docs/overload.md), a request can wait 300 s, and bulk work for longer. It used to get a refusal long before that. The figures are from `7d798e7`.

## Keeping a request alive

A completion that was not streamed was silent until its end. nginx gives up after 60 s, and OpenAI's client then sends the request again, to the end of the queue.

| Option | Verdict |
| --- | --- |
| Tell operators to raise time-outs | A firm's own proxy is not theirs to set |
| `102 Processing` | It would keep the real status, but every proxy on the way must pass it on. Not tried |
| Status 200 and white space before the JSON, always | Every 410 and 503 would lose its status |
| **The same, once the request has queued or taken 45 s** | Only requests that risk a time-out pay |

An error after the status has gone either breaks the connection, which the stock client answers by sending the request again, or is the body. A 503 or 401 does the first.
A 410 does the second, or a session that its user cancelled would come back.

## When the gateway goes

The sessions stay in the queue, and the client sends the request again within a second, with no idempotency key. So each waiter would run twice, at the worst moment.

| Option | Verdict |
| --- | --- |
| The body's digest as an idempotency key | Programs send one body ten times to get ten texts |
| Only cancel a dead gateway's waiters | No double, but all lose their places |
| **The same body takes over the sessions, but only from a gateway that has stopped beating** | One row for each request that waits, and no write for any other |

The resend comes before 2.5 s of silence can show, so one with `X-Stainless-Retry-Count` waits for the verdict. A drain needs no path of its own: at its end the gateway leaves the rows.
A cancellation checks the row, so a gateway that was only frozen cannot cancel what another has taken. Such a gateway's request, and an identical one sent meanwhile, get the same text.
A crash between saving a session and its row leaves that session to run for nobody.

The trial had three firms, PostgreSQL, and two gateways behind the shipped nginx, with its time-out and the stock client's at 10 s. Forty requests of four bodies (60 sessions) and ten streams waited
for over 90 s, and one gateway got SIGKILL. All 40 got distinct answers from exactly 60 sessions. Three streams broke, and their sessions were cancelled between 61 and 76 s later.

## Telling the place

The manual of `e57d2b1` lists four events and never says to ignore others, and its own `generate` reads `.text` of whatever else the Python client yields.
So the place is a comment unless the reader asks for events, and a callback in the Python client. That release's `generate` ran unchanged in the trial.

There were two queues: the wait for admission, and then for the firms to read. A place would have fallen to 1 and jumped back. The second now counts as the head of the first.

## 10,000 waiting streams

The hub asked the store about every quiet stream twice a second, and woke it. Admission follows the queue in the store anyway, so its members are now spared, and woken every 5 s.
A cancellation at another gateway reaches such a stream only when admission rereads that page of the queue.

One gateway, three store nodes, 200 running sessions on firms with a pass of 0.5 s, 500 users and 10,200 prompts of 4.8 kB. Each figure covers 10 s, on 32 cores at a load of 55 to 170,
so only those of one group compare.

| | Gateway, cores | Store, cores | Gateway, MB |
| --- | --- | --- | --- |
| Native streams, before (`fe542d7`) | 0.61 | 2.08 | 618 |
| Native streams | 0.33 | 1.89 | 510 |
| Streamed completions | 0.32 | 1.84 | 567 |
| Another run: idle | 0.04 | 0.72 | 178 |
| The same, with native streams, 45 s after the last came | 0.22 | 1.05 | 503 |
| The same queue, with the streams closed | 0.09 | 0.91 | 498 |

OpenAI's handlers held the body, its parsed forms and the prompt, and the body counted against the gateway's 96 MB, past which everybody is refused. They now let go before they wait.
I took native streams to hold nothing, and a test showed 250 kB each for a prompt of 60 kB: aiohttp keeps a connection's last answer, the session's JSON, until the next has ended.

At 33 to 38 kB a waiter, the bound on open requests went from 12,000 to 24,000, since 4,000 running and 10,000 waiting did not fit.
One user's `flex` requests could have held all of them, so OpenAI's requests now count towards her 4,000 streams.
