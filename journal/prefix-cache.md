# A prefix cache that does not leak

## The problem

On `workday` the firms read 3.5 to 4 prompt tokens for each one written, and half of the requests are redrafts of a prompt that was
read seconds earlier. [prompts.md](prompts.md) refused a cache that all users share, because a quick answer tells one lawyer what another
is drafting. It also saw two obstacles to a private one: servers must not learn whose session it is, and no back end could share a prefix.

## Who may reuse what

These were weighed on paper. Only the last was built.

| Option | Why not |
| --- | --- |
| Send a hash of the user, as vLLM's cache salt does | It is a lasting pseudonym. One prompt with her name in it would unmask all the others. |
| The gateway finds her best earlier session in the store, and names it as the source | A read of her recent prompts and output on every submission. Three alternatives sent at once cannot see each other. A server that has evicted the named source cannot fall back on the second best. |
| The same, but inherit a random family id from that session | It mends the last fault and not the first two. |
| A keyed hash of the user, the half hour, and the text as far as 128 tokens beyond anything public | Chosen. |

The hash needs no lookup, so every coordinator gets the same tag whatever the order of arrival. Two tags are equal only when reuse is
possible, so a tag tells a server little that the reuse would not. It has two costs. A prompt shorter than the run has no tag until its output
supplies the rest, so tags are messages of their own and not part of a session's terms. And a tag must change with time without losing every
session that straddles the change, so each session carries this period's and the last.

128 tokens is a judgement, not a measurement: about 80 words, longer than a stock opening.

## Who holds the states

The first idea was `share(source, target, length)`, with the model keeping a cache for each ended handle. But `cache_tokens` counts a shared
start once, and that is only true of a back end that pages its memory. Every back end would also need its own eviction. So the model only copies
states out and in (`save`, `restore`), and the worker holds them, once, for any back end (67133f8). The price is a copy at each end of a session.

Fixed blocks would have cost a Python object for every 16 tokens and lost each text's last part of a block. A radix tree has to split nodes whose
states have not been saved yet, since the books are kept while a pass runs. Chains of segments never split: a segment is only ever cut short.

Alternatives that arrive together seemed to need a "wait for my sibling" state in the reader. They do not. A session borrows just before each part
of it is read, so whichever goes first reads for all, even within one pass.

A stand-in has no keys and values: its whole state for a token is the token. It saves and restores those through the same bounded shelf, so its
hits and evictions are a real model's, but its saving is only in injected time. That the waiver is honest is tested with a model that counts every
state that it works out, and whose answers depend on the restored ones (`tests/worker/test_cache.py`). The real saving is in the last row below.

## What it gains

`bench workday` at e3ef947, on 4 firms under the reference conditions with 400 lanes and 2 coordinators; 25 s of warm-up and a 20 s window. The three
settings were run in turn for seeds 1, 2 and 3. The machine was overloaded throughout (load 27 to 53 on 32 cores), so trust the counts more than the speeds.

| Setting | Prompt tokens reused | Read for each written | Slowest 1% | Median | First token p99 |
| --- | --- | --- | --- | --- | --- |
| `cache_tokens` 0: only open sessions share | 7, 16, 16% | 4.0, 3.6, 3.5 | 13.6, 18.4, 18.8 | 20.7, 26.1, 26.9 | 1.25, 0.98, 0.90 s |
| The private cache | 52, 52, 52% | 2.2, 2.2, 2.0 | 17.5, 18.4, 19.7 | 27.9, 29.1, 28.9 | 1.38, 1.20, 1.10 s |
| And `--publish` | 63, 65, 65% | 1.7, 1.6, 1.5 | 18.4, 19.3, 19.9 | 27.7, 31.3, 30.7 | 1.27, 1.21, 0.98 s |

I expected more speed from 40% less reading. The median rose by about a tenth in the two quieter runs, and the slowest 1% hardly at all. The first token's
p99 got worse in all three, and I did not find out why. A visit's first draft gains nothing from the private cache, so it is likely to be what sets both tails.

A retry on an otherwise idle cluster, on the same busy machine:

| Models | Prompt | First draft's first token | Retry's | Runs |
| --- | --- | --- | --- | --- |
| 4 stand-ins at 200 µs a token | 6,000 tokens | 1.35 s | 0.11 s (8%) | Medians of 7 |
| 2 of SmolLM2-135M-Instruct, 2 threads each | 2,300 tokens | 3.44 s | 0.46 s (13%) | Medians of 3 |

## Room for open sessions

A server cannot choose whom to evict: a session advances only while every firm holds it, so 24 servers that each kept a different half would write
nothing. The coordinator decides, above the engine, and simply does not open what does not fit.

The first version reserved each session's size plus 256 tokens, and sent it to the back of the queue when a renewal did not fit. Admission then took
every free token, so long sessions kept losing their place: in the test with twice what fits, 1.7 tokens had to be read again for each one written.
Now admission stops at 80%, a turn lasts until the session has doubled, and an overflow stops whoever has written most for its size. That gives 0.3 to 1.4
over five seeds (1.0 median), before the prefix cache, which usually still has the text.

With SmolLM2-135M-Instruct at two firms, `ENBANC_KV_CACHE_MIB=120`, 200-token prompts and 400 tokens out, run alternately twice:

| Sessions | Total tokens/s | Waits for room | Tokens read for each session |
| --- | --- | --- | --- |
| 4, which fit | 129, 128 | 0 | 200, 193 |
| 8 | 132, 139 | 9, 9 | 195, 193 |

The queue is in order of arrival and knows nothing of users. Only the gateway's fair share keeps one user's bulk job from filling it.

## One user's flood

An outside check sent 33 completions with `n` 128 and `max_tokens` 1. That is 4,224 sessions, a shelf holds 4,096, and the idlest went first: everybody's
text was gone. 35 long prompts do the same to the bound on tokens. Shares of the firms' time do not help, since a user who is alone has no limit.

| Option | Why not, or why |
| --- | --- |
| Keep few entries for each tag | It stops `n` 128 and nothing else: distinct prompts have distinct tags. |
| Protect entries that have been reused | The first draft that awaits its redraft has not been, and is what the cache is for. |
| Tell servers how much each session's user holds | A number that follows her is a pseudonym. |
| The coordinator erases her oldest entries | It must know each server's room, and erases even when there is plenty. |
| One bit, *expendable*, from a token bucket for each user at the coordinator | Chosen (8bb8af3). Only it was built. |

The bit tells a server that somebody is over her share, which a session's urgency already did. Some of her sessions lack it, and all who are over have the same.

Giving back what a session found in the cache looked fair, and is a hole: every prompt sent twice would then be kept for nothing. Dropping expendable entries
strictly first is another: a shelf full of stale entries would leave a bulk job no cache at all, even alone. So they keep an eighth.

With three coordinators, 100 lawyers' 300,000 tokens now outlast five kinds of flood whole, each of which pushed them out before (`tests/coordinator/test_cache_shares.py`).
A bucket is not tied to `cache_tokens`, which coordinators do not know, so eight coordinators let one user take half of the default cache.

## Two faults that the cluster test found

Withdrawn precedents stayed warm: `sent &= texts.keys()` rebinds the name when the right side is a view, so the coordinator never recorded what it had sent.
And sessions in a coordinator's first half second got no tag, because it had not yet loaded the published texts. A new roster now hurries that load.

## The rules for room in full

The server leases its room to *lanes*, one for each coordinator and roster. Each has an even share at once. A lane that needs more asks every firm,
which takes up to 50 ms and a round trip, and can have all that the others do not use.

| Question | Rule |
| --- | --- |
| When does a session start? | Once every firm has a server that it would fill to no more than 80%, or that is empty |
| Who goes first? | Lanes take turns, by tickets that every firm sees alike, and none passes one that does not fit. Within a lane, the user who holds least, and then the earliest to arrive |
| Who gives way? | While any waits for room, a session that has written 256 tokens and doubled in length joins the queue. So do some of the sessions at a server that is overfull, because they grew or it took over from a lost one |
| What if it is larger than any budget? | It runs alone at the firm's largest server |
| What if its user's share holds it back? | No room is kept or made for it |
| What if a lane cannot go on? | It keeps only the room that no other wants, once its coordinator has been silent for 3 s, or a firm of its roster has been gone for 2 s or hung for 30 s |
| What of a lost coordinator's caches? | They wait up to 120 s for a new owner, and go first when open sessions need the room |

Leases cross with work on the wire, so the server also checks before each call to its model. If the texts would not fit, it splits the pass and
drops the least recently used cache, which is read again if it is needed. Published precedents are read only while they fit beside the open sessions.
