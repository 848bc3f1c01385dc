# OTHER-15: the documents disagreed with each other

**Found by** a model that listed the manual's promises.

**How it showed.** In 16 places, one page promised more than another.

**Cause.** A fact was stated on several pages, and a change rewrote only one of them.

**Fix.** The stronger promise stands, unless the weaker is an accepted limit or the page described a design that had changed. Pages now link to the one that states a limit.

| | The stronger promise | Outcome |
| --- | --- | --- |
| D1 | A revoked key's streams end within 2 s | It stands. The other page was stale |
| D2 | The admin key cannot issue a key for a user who signs in through her firm | It stands. The other page was stale |
| D3 | A background response resumes, and outlives its connection | It stands. The other pages were older than that route |
| D4 | A restore loses only the sessions begun after the backup | A limit: no other copy exists. docs/backups.md lists all that is lost, and the others link to it |
| D5 | At most 128 scores for a position | A limit: the cap is for each session and server, as docs/firms.md says |
| D6 | A refused request leaves no session | It stands [while the gateway lives](../api/other-1-refused-request.md). **Not kept** if that stops between a write and its erasure |
| D7 | An upgrade goes one machine at a time | It stands where the schema and the protocol are unchanged. **Not kept** from 0.2.0, since the fixes change both |
| D8 | A heavy user slows hardly anybody else | A limit. docs/heavy-users.md opens with the figures |
| D9 | A firm that holds a session up is named | It stands, [also for a server that claims a backlog](../coordinators/stop-12-hung-servers.md): after 2 s, or 30 s before a first token |
| D10 | The network sees no content | **Not kept** by default on two hops: to your own PostgreSQL, whose `sslmode` is `prefer`, and behind a proxy. docs/security.md names both |
| D11 | The same seed, settings and roster give the same text | It stands for the prompt that the firms get. `date` is a setting, and masking comes before the rule; docs/api.md says both |
| D12 | A gateway that is cut off answers `/health` with 503 | It stands, and [the code now keeps it](../api/other-6-ready.md) |
| D13 | The replicated store serves the clusters that were measured on it | It stands. A coordinator now takes 8 connections, so 32 of them and 6 gateways need 376 of the 400 |
| D14 | Sessions carry on when a server is lost, and within 3 s of a firm's return | It stands, [by copies](../coordinators/stop-5-copies.md). **Not kept** for a session that has no copy yet, or when a busy firm returns with empty caches |
| D15 | The table of errors is complete | It stands. The table has every code that the gateway's source raises |
| D16 | Firms return their top K, and the coordinator accepts or resamples | A changed design: [shared noise](../../accept-rule.md) picks each token. The plain reconstructions still take the top K |

**Limits that were added after a failing run.** These went with their bugs: the long pauses for a busy firm's lost server, a returning firm's
sessions all going to one server, the faulty home that nobody noticed, 20 gateways and coordinators, and damage that showed only when read.
The replicated store's three votes and slow standby, a frozen SQLite writer or gateway, and a heavy user's cost are accepted limits.
An overloaded machine and a burst of connections still slow a cluster, so the manual still says so.

**Test.** `tests/test_manual.py` fails if the manual names a test that does not exist, or has a broken relative link or anchor. Its first run found a test that had been renamed. It cannot tell whether a sentence is true.

**Cost.** Renaming a heading or a cited test now takes an edit of the manual.

**Tried and dropped.** Nothing else was tried.
