# Reading contracts at the firms

Speeds are tokens/s after the first token, as slowest 1% / median. A *ratio* is a new contract's wait, less 1 s, over its own reading.
Unless it says otherwise, a figure is one simulated run of `contracts` under `long-context` with seed 1 and a window of 60 s, with `drafter_floor` raised to 0.3 or 0.4 to save time.
The slowest 1% is then four sessions, so differences under 1.5 mean nothing.

## The problem

The scheduler was made for prompts of a few hundred tokens, and passes were not charged for attention. With it, a mean contract of 12,900 tokens takes 1.26 s to read, and one of 100,000 takes 18.5 s.
A pass also spends 22 ms going over what a server holds, and a server holds only 430,000 tokens ready. Four things followed from the sums, before any run:

- A copy of each text cannot stay ready, and standing in for a stall would cost more than the stall.
- A retry that misses its cache by going to a less busy server costs seconds, where it had cost milliseconds.
- With reading mixed into every pass, every pass pays for going over all the writers' texts.
- A user's share, admission and the search for starved sessions all took one long read for abuse or a fault.

## What was built

| Question | Choice | Not chosen |
| --- | --- | --- |
| Where does a text live? | At two servers that its key chooses. Either is the home. | A directory at the coordinator is lost with it. Asking all 96 servers always meets a stalled one. Both on paper. |
| What does not fit? | The server parks it, and leases cover only the total. | Leases for the ready room would cost a round trip, and a second wait for stalls, on most requests. On paper. |
| Is part of a text parked? | No. | It would be cheaper, but a model cannot be asked to keep only a start. |
| How are costs learnt? | Least absolute errors over 256 passes, with no cost below 0. In simulation it finds 75 ns, 2.5 ns and 5 µs to two digits. | |
| How is a text sent once? | `Sought` has its tags and a checksum of each kilobyte. | A cache of texts that the coordinator manages would save the round trip, but deletions race with it. |

## What each step gained

| Step | Firms | Speeds | Ratio, p50 and p90 | Sent before, p99 |
| --- | --- | --- | --- | --- |
| Passes that read take turns with passes that write | 6 | 5.4 / 9.8 | 4.7, 10.1 | 1.81 s |
| A node's price leaves out the time that drafts do not cause | 3 | 5.0 / 9.1 | 4.4, 8.6 | 1.65 |
| Less exchanging of room, later standing in, and a shared beat of 0.24 s | 8 | 9.7 / 15.5 | 3.2, 6.4 | 1.73 |
| A beat of 0.2 s, and a read begins only where it will fit | 8 | 9.0 / 16.6 | 4.2, 9.5 | 1.44 |
| A batch goes just before each beat | 8 | 10.9 / 18.0 | 4.3, 8.9 | 1.71 |
| After a stall a server writes first, and a new session avoids a stalled home | 12 | 10.2 / 18.0 | 5.1, 11.0 | 1.57; 1.22 to 1.40 in five variants |

The first two rows had windows of 90 s. They had collapsed: slow sessions stay, more stay than fit, and a third of the time went to bringing texts back.
They also had a fault of mine. The simulator did not pass on how far texts were read, so each long read was taken for starved and changed servers five times a second. I did not separate that from the third row's changes.

**The shared beat.** I expected a turn to be a whole round, since answers travel while the server reads. A trace showed 3.4 tokens a turn from trees of 35 nodes, which should give 5.5.
Firms' turns had drifted apart, so each batch rested on half of them. Ending every read at a multiple of the same clock took the median from 18.5 to 22.1 by itself, early in the ramp.

**The batch before the beat.** Three batches in flight gave 16.1 to 18.2. One more batch, timed to arrive just before the beat, gives as much with fewer messages, and four in flight on top of it give nothing (17.8).

| Tried | Speeds | Ratio, p50 and p90 | Against |
| --- | --- | --- | --- |
| A beat of 0.25 s | 10.5 / 16.2 | 2.9, 6.8 | 10.9 / 18.0 and 4.3, 8.9 |
| A beat of 0.15 s | 10.6 / 19.3 | 5.9, 14.3 | 10.2 / 18.0 and 5.1, 11.0 |
| Two thirds of the price | 8.2 / 18.3 | 5.5, 11.0 | The same |
| Steeper need, and one bar for all lengths | 8.7 / 16.3 | 3.3, 9.0 | 9.0 / 16.6 and 4.2, 9.5 |
| Changing to the other server | 8.1 / 14.9 | 2.9, 6.6 | 9.7 / 15.5 and 3.2, 6.4 |

The beat only moves the wait between readers and writers, so I took 0.22 s. Changing servers gains nothing when all four read, and stays for the quiet hours, when one contract would otherwise slow its neighbours for half a minute.

## Wrong on the real cluster

The first run with 24 firms (on a starved host) queued 334 of 340 sessions, and read 1.79 times what it had to.

- Leases still divided only the ready room, so copies were dropped and homes left their pairs. The simulator has no leases.
- Admission counted long reads as time taken from writers, who have their turns whatever waits.

A test counts what a model really computes and restores, and compares that with what its passes were charged. It found four ways in which parking did work for free, all small.

**Turns hurt ordinary work.** At 0657a91 every prompt of 4,096 tokens was long. On `workday`, where one in thirty is, the first token's p99 was 4.45 s where it had been 2, and the slowest 1% 10.3 where it had been 12.7 (with four coordinators, on a slower host).
Turns pay only where a writing pass is dear or the read is long, so among short texts the bar is now 12,288.

## Where it stands

[The table below](#three-runs-of-f51ccc8) has three runs of f51ccc8. An earlier one, with seed 1, a beat of 0.2 s and a busy host, was better: 9.1 / 18.1, a ratio of 6.4 and 12.8, a p99 of 2.06 s for a text sent before, and 1.07 times the fewest tokens.
Between them, [a deadlock](contracts-fault-check.md) was mended by letting an overdue read take writers' room. I suspected that, but [it costs little](passing-contracts.md) in simulation.

The aim was 13 tokens/s for the slowest 1% with a ratio of 3. The slowest are drafts of 40 to 110 tokens that meet a stall, and get 0.5 to 0.6 of the median, so the median would have to be 22.
The lanes would then make 6.2 requests a second, and a turn could last 0.19 s. In servers, of which a firm has four:

| Reading | Bringing back | Scoring | Going over what is held | Passes' fixed time and stalls | All |
| --- | --- | --- | --- | --- | --- |
| 2.07 | 0.31 | 0.55 | 0.42 | 1.05 | 4.4 |

So this design cannot meet both, and a ratio of 3 would need idle time besides. The sum does not rule out every design. Slower writers do not help either, since their texts then fill the room that reading needs.

What I would try next:

- In two of three runs the gateway's queue held texts that had been sent before. They cost no reading, and should pass a new contract that waits.
- Keeping a quiet contract ready while there is room would save some of the second column.
- Parking only the excess of a text would make a full server much cheaper.

## Three runs of `f51ccc8`

`./run bench contracts --conditions long-context --limit 30 --compare 5` at `f51ccc8`, on one machine. No compared session differed from the reference.
**150 lanes are more than four servers a firm can carry**, so new contracts queue. The host was busy in the first two runs, and in the third a server was killed.

| | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| First token of a text sent before, p50 and p99 | 0.81, 3.48 s | 1.05, 7.71 s | 1.09, 8.03 s |
| Of a new or edited one, p50 and p90 | 5.0, 42 s | 14.3, 47 s | 8.0, 45 s |
| That wait less 1 s, over its own reading, p90 | 15 | 43 | 23 |
| Tokens/s after the first, slowest 1% and median | 9.0, 17.8 | 7.5, 16.2 | 8.2, 16.0 |
| Tokens read, over the fewest possible | 1.13 | 1.11 | 1.12 |
| Longest pause | 2.03 s | 4.61 s | 2.79 s at the kill, and 3.02 s later |
| Sessions that the gateway queued | 0 of 551 | 161 of 469 | 159 of 513 |

### The rules in those runs

A text is *long* from 4,096 tokens, or from 12,288 where most are short. Give each firm's servers their twins, or every long text is read twice.

| Question | Rule |
| --- | --- |
| Where is it kept? | At two servers of each firm, which its user and first words choose. The one that holds less and has less to read is the home, and hands its states to the other. Both cache it for half an hour. |
| What does a later request cost? | Only the new words, or all that follows an edit, cross the link and are read. A home that lacks the text takes its twin's states. |
| What of those who are writing? | Passes that write take turns with passes that only read, and each turn begins at a multiple of 0.22 s on the coordinators' clocks. A session changes to its other server if that is much less burdened. |
| Which text is read first? | The one with least left. A wait of 30 s counts as halving it, and one of 90 s as quartering it. |
| What if the accelerator is full? | With `open_tokens`, copies are *parked* in the host's memory, and a quiet contract is only in the cache. Next go sessions that have waited 2 s for another firm, and then new texts, for up to 30 s. After that, they and the sessions that write take turns of 0.8 s. |
| When does a copy stand in? | When its home is lost, or silent for up to 2 s. A shorter stall is not worth bringing the texts back. |
| When must a new contract queue? | While the slowest firm has over 15 s of them to read, not counting attention. |

Servers learn what a long text costs from their own passes, and coordinators draft less for it accordingly. Keep the coordinators' clocks within some 20 ms of each other; a wrong one costs only speed.
