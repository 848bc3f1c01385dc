# What coordinators tell gateways

The target is 720 servers in ten cells, 30 to 48 coordinators and 6 to 12 gateways. Each coordinator then has about 72 links. Two things were wrong for that size.

- **Cost.** Every status carried every server, four times a second, and a whole one followed each join. Decoding and merging them was over half of an idle gateway's work, and a sixth of a busy one's. Each stream event also walked all statuses.
- **Truth.** A gateway took any coordinator's word for the whole firm. With cells, every server would have "reached only 3 of 30 coordinators", and the lawyers of a cell that had lost a firm would have been told nothing.

## Changes, and figures on request

| Option | For | Against |
| --- | --- | --- |
| Idle servers in turn, as before (`bulletin.py`) | It was there | It began only above 96 links, so no cell would use it. Busy servers were always sent |
| All figures once a second, decoded only when needed | No question to wait for | Links times gateways in bytes: by estimate 10 MB/s, for reports that are read every few seconds |
| **Changes at once, figures on request** | Nothing flows while nothing changes | A report waits for a round trip, and must do without a frozen coordinator |

Only the last was built. A `ServerNews` has the servers whose state, offers or certificate have changed. A `Survey` gets all figures, now and 5 s ago, from which the gateway works out who is slow.
Surveys within 0.25 s share one answer, and a lawyer's key starts none. A coordinator that does not answer in 0.4 s is left out of what is said of its servers' speed.

What must be known of a coordinator that is too slow to answer stays in its status: the accounts of its sessions' time, and four totals for each firm, for the charts.
A gateway judges silences again only when a status differs in something that bears on them, and a stream event looks up its session and owner.

## Measured

`all-hands` on [hollow nodes](hollow-lab.md): 30 coordinators with 72 servers each, six gateways, the replicated store. That is the cells' number of links. Others kept the machine at two to five times its cores, so trust the processor's figures, and not the waits. Each column is one run.

| | Before (5aa885ad) | With this and [the store's changes](store-at-scale.md#polls-that-find-nothing-new) (35c9b0b3, less the other parts' commits) |
| --- | --- | --- |
| Tokens/s | 67,500 | 68,600 |
| Cores: gateways, coordinators, store | 4.21, 5.38, 5.89 | 3.42, 4.87, 5.42 |
| A gateway's processor time for a token, all included | 62 µs | 50 µs |
| Commits a second | 1,976 | 1,683 |

The gateways now also index all sessions, where they used to manage a sixth. Each change's own gain is from samples of one gateway's stack, out of 1,409 before and 1,326 after:

| Work | Before | After | Change |
| --- | --- | --- | --- |
| Reading the feeds, commits included | 333 | 87 | Changes in place of whole statuses |
| Within that, judging silences | 31 | Under 16 | Only when something has changed |
| Asking whether a session is paused | 24 | Under 16 | Two look-ups |
| Holding commits back, and handing them on | 88 | 16 | Other gateways' commits are dropped first. A gateway that is less late also holds fewer |

Six idle gateways now take 0.59 core. What is left of a busy one is mostly system calls: a quarter for the store's statements, and a fifth for writing events.

With 720 servers in ten cells, from scripted statuses, a report takes 46 ms of a gateway: 5 to decode the figures, 13 for the report and 28 to find what is slow. A scrape takes 20 ms for the servers' series, and 75 ms to write them, which now happens in a thread.
On the real processes the status took 40 to 140 ms when idle. Under load it took 0.3 to 2.9 s, and one request in seven was refused, since the store needed over 1.5 s. The status itself called that store slow. A quiet machine was not tried.

### Left alone

| Loop | Cost | Why it may stay |
| --- | --- | --- |
| Every gateway hears every commit | 5% of a busy gateway | Subscriptions need a message for each stream, and again after each takeover |
| Beats and spenders go to all coordinators | 2.5% of a busy gateway | The status needs each coordinator's view of each gateway |
| Cancels go to all coordinators | Not seen in the samples | A deletion must reach every cell that may have cached the text |
| A coordinator looks at each link for each status, and for each sample | 0.004 core for the first, at 72 links | It is bounded by the cell |
| Usage, readings and the gauges | Not seen in the samples | They now walk servers or firms, and no links |

## Silences by cell

`wire/silences.py` applies the old rule within each cell: a firm is silent if every coordinator that asks it something waits for it. A session follows its owner's cell. New sessions are refused only if every cell lacks a firm.

- **An idle cell.** A server that heartbeats and answers nothing seems well to a coordinator with no sessions, so idle ones used to have no vote. But an idle cell may have sound servers of its own. It now vouches, unless all its servers of that firm are silent at a busy coordinator elsewhere.
- **A stale owner.** A gateway learns a session's owner from the store, and only while no tokens come. A session that had left a paused cell would have been called paused again between any two commits. A commit now clears the owner.
- **A slow cell.** A firm is named if it takes a third of the sessions' time, which one cell in ten never does. So each cell is also judged alone. Likewise one cell's reading no longer excuses sessions that stand in another.
- **Slow twins.** A server was held against its quickest twin, which among 30 may be one with little to do. It is now the median one.

A server that the table gives to a cell, and that reaches none of it but does serve another, is not named. That cell shows only if it lacks the firm altogether.

## OTHER-65: a frozen firm was charted as healthy, or as the quickest

A tester, a model, froze a firm's only server for 20 s under load. In four freezes of six it had the least latency, and after the thaw the status blamed its compute or distance. An unheard coordinator's row vanished.

The figures belonged to links. When a link dropped, its totals went with it, often before the next reading, and a firm with no link kept nobody waiting.

Now a coordinator keeps each firm's totals across links, and a gateway times each silence that pauses sessions. A firm's latency is at least that long, it has at least one stall, and its limit is `stalls` while the silence is in the window.
The first form looked back only as far as the gateway's readings went, so a new gateway showed 1 s. The test on real processes found that.

`test_a_frozen_firm_is_the_slowest_after_its_links_have_dropped` and two tests in `tests/gateway/test_cells.py` fail if silences are not timed. An idle cluster's frozen firm is `silent`, and has no latency.

## Tests that changed

| Test | What became of it |
| --- | --- |
| `test_idle_servers_are_told_of_in_turn_but_a_change_at_once` | It went with the turns. `test_only_changes_are_sent_and_they_add_up_to_the_whole` plays the same silence and loss |
| `test_a_server_serves_until_every_coordinator_has_lost_it` | Moved to `test_reporting.py`. It now also loses the second coordinator |
| `test_a_scrape_of_thousands_of_links_is_small_and_keeps_the_totals` | Moved to `tests/gateway/test_cells.py` |
| `test_usage.py`, `test_status.py`, `test_pace.py`, `test_caps.py` | The same scenes and figures, built from the new messages. Usage now gets its silences from the real rule |
