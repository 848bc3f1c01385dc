# An outside fault check of whole contracts

The checker is a model, which wrote none of the code that it checked. It wrote the three fixes below, and nobody else has checked those.
The machine had a load of about 50 on 32 cores, so all times are rough, and each is from one run.

## Method

Twenty clients, two for each user, sent contracts of 4,000 to 61,000 tokens over HTTP. Two users at a time had the same contract.
They repeated, edited, prefilled, masked and cancelled, and deleted earlier sessions just as they sent the next. Every request and edit had a random word of its own.
A process was killed, frozen or stopped every 12 to 28 s. The firms had the costs and stalls of `long-context`.

| Run | Servers of each firm | `open_tokens` | Store | Faults |
| --- | --- | --- | --- | --- |
| A | 3 and 2 | 90,000 | SQLite | 20 in 300 s: servers, a whole firm, coordinators, gateways, and all at once |
| B | 1; 2 with `lan_gbit_s` 0; 2 | 90,000 | Replicated | 15 in 300 s, store nodes too, and all three at once |
| C | Two workers of `e57d2b1`; one old and one new | None | SQLite, filled by `e57d2b1` | Two old workers killed. Eight clients, under 10,000 tokens, no cost for attention |
| D | 4 and 4 | 150,000 | SQLite | 12 servers killed in 160 s. Up to 41,000 tokens |

A, B and D had two coordinators and two gateways. A and B ran at `94d866f`, and again with the same seeds and the first fix. C and D had all three fixes.

## The promises

| Promise | Found |
| --- | --- |
| Every text equals `enbanc reference` | All 1,159 that had a token |
| No confirmed token or prompt is lost or changed | None was: live, restored from either store's backup, undeleted, or upgraded. A backup taken under load gave the same prompts, and a prefix of each open text |
| Deleting erases every chunk that no other session has | The chunks were exactly those of the remaining sessions. No table had a deleted random word, even compressed. Retention left no chunk. Freed pages and memory were not searched |
| Nothing is shared between users | No chunk, no read of another's session, and no `cached_tokens` in a first request |
| The caches change nothing | 150 of 150 prompts had the plain tokenizer's ids. 29 of 29 later maskings equalled a new user's |
| Search finds a session until it is deleted | It did, for each one's random word |
| Nothing hangs or starves | **Broken**: 1 below |
| `paused` means a firm that is not answering | **Broken** on a slow model: 2 below |
| A gateway keeps tokens for an hour | **Broken**: 3 below |

The engine's test rig was also run on 151 random seeds, with a model that refuses another text's states. They had crashes, freezes, reconnections,
cancels, deletions, one to four servers, tiny limits and no twins. None gave a wrong state or token, or left a parked text behind.
They missed the hang, since only one firm of that rig has a limit.

## 1. Two firms each held what the other needed

150 s after the load ended, A had 19 sessions open and B had 8. A wrote nothing, read about 120 tokens of a text now and then, and short contracts queued behind.

The first guess was a meter that had learnt wrong costs, since waits of 1,200 s were announced. `enbanc worker status` refuted it: the servers were 80 to 90% idle.
A text that a firm had finished reading counted as writing, and kept its room while it waited for another firm. That firm held another text in the same way.
The way out, after 30 s, lasted for one pass. That pass reset the clock, and the text that had given way took its room back at once.

Now (`0c891b8`) a session that has asked for nothing for 2 s gives way before any reading, and takes room from nobody. A text that has lacked room for 30 s
counts as writing until it is read, and so takes turns. One that is under way does so at once.

| | A before | A after | B before | B after |
| --- | --- | --- | --- | --- |
| Requests | 234 | 300 | 156 | 159 |
| Open 150 s after the load ended | 19 | 0 | 8 | 0 |
| Longest first token, s | over 360 | 188 | over 385 | 273 |

The later runs also had `33bf28d` and `e80c7ab`. The fix's tests failed with those alone.

## 2. A slow model's passes grew without bound

Trials of a real model had shown `paused` while a prompt was being read. The meter takes the whole time of equal passes for fixed, and a pass reads for twice the fixed time.
A simulated model of 20 to 45 ms a token reached passes of 39 s. Now a server's first pass reads 16 tokens, and later ones no more than fitted 0.7 s before.
Only a pass of over 1 s lowers that bound, so an ordinary stall does not. The same model stays under 1.2 s. It was not tried again on the real one.

## 3. An idle gateway kept deleted contracts

The token cache has the real, unmasked text as ids. Entries expired only when another was added. Now they are swept each minute (`3b54b44`).
A deletion by the operator, by retention or through another gateway still leaves them for the hour, and the manual says so.

## Pauses when a server is killed

In D, 119 of the 120 streams under way at a kill paused for at most 1.3 s. One, of 39,500 tokens, paused for 7.2 s. It had only just had its first token, so its copy may have been incomplete.
Where no warm copy is left, each text is read again, one after another. A stream of 60,000 tokens stood for 79 s across the deaths of its whole firm and then of everything.
One stood for 62 s after a single kill at the firm with `lan_gbit_s` 0. Once the firm answers again, such a session shows as `running`.

## The changed tests of pauses

This was judged by reading. For today's rule, what remains after `f500291` and `0657a91` is as strict.

- The two deleted tests required the old rule, that a firm which answers but is behind is named. Silent firms are still covered by `tests/promises/test_silence.py` and `tests/coordinator/test_vouching.py`.
- `Rig.stalled` is stricter than the method that it replaces, since it excuses neither a first token nor a reading. But it now checks only `Engine.owed`, and nothing that a user is told, though a test's name still says "pauses ... by name".
- That a busy firm is *not* named has one heavy check, on a first reading in `tests/promises/test_slow_parts.py`. None was found for a text that is read again.
- The rule has a price. During the hang, `enbanc status` said "All 2 firms answer", with none paused and no problem. By its expression the alert `NothingCommitted` would have fired, but only since everything had stopped.
