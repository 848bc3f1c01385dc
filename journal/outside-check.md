# Checking from outside

## The problem

Tests written beside the code share its assumptions. `tests/independent/` was written from the requirements and the manual alone, to
see whether the product does what its pages say.

## Choices

**Freeze a firm, then read back.** Comparing final texts cannot show a lost commit, because the seed writes the same token
again. With one firm frozen nothing can be written, so the store must still have all that clients saw. After a blackout that
firm's worker is frozen as it starts, before it can connect.

**Rules without a clock.** "No token while a firm is away" needs an allowance for tokens in flight, and on a busy machine no
allowance is safe. The rule used is that a session submitted during the fault shows no token before its end. Older sessions are
covered by the reference, which a partial blend would not match.

**A pool of requests.** The reference is much slower than the cluster. Clients draw from as many requests as there are lanes,
so every session is compared and none is sampled.

**A third node is frozen before a disk is lost.** Otherwise all three have every commit, and any winner of the election is right.

## On one machine

No finished run showed a breach. These had the replicated store, three coordinators and two gateways, on a busy 32-core machine.

| Commit | Firms, servers each | Sessions at once | Faults, of 28 | Sessions | Tokens |
| --- | --- | --- | --- | --- | --- |
| Not noted | 3, 1 | 40 | 28 | 836 | 186,416 |
| `beb979b` | 24, 1 | 400 | 16 | 1,791 | 671,970 |
| `e279b3f` | 3, 2 | 40 | 12 | 639 | 119,016 |
| `425fe9c` | 24, 1 | 400 | 3 | 788 | 298,453 |

The first run at full size (`59bb5fe`) never reached its faults. It had 18 cores of a machine whose load average passed 150. Clients
got 901 tokens in about 240 s and no session ended. Coordinators took sessions from each other 44 times and lost over 300 links, and workers
logged 4 s of silence from them. `00e7291` backs off takeovers, and `5891f41` lets a worker wait for a slow coordinator. The run
on `beb979b`, which has only the first, went through while the load fell from 134 to 28. The collapse has not been tried again at its own load.

Following the manual by hand found what the recorder could not:

| Found | Outcome |
| --- | --- |
| After `rosters remove`, a restarted `up` never became ready | Fixed in `60175a1` |
| `enbanc reference` took a request with no seed, and printed a text that nobody could reproduce | Fixed in `bb87de8` |
| The runbook's steps for an absent firm ended in a refusal, because seating it again rebuilt the retired roster | Fixed in `1d37ee4` |

A node that came back with a disk from an earlier timeline tried to follow the primary for 20 s before it copied the database.
Commits went on meanwhile, on the other two.

## On separate machines

The first check drove its own faults, so it could wait for each recovery and read back at the right moment. On separate machines
something else injects them, and the clients know nothing. So they now keep reading any session that has stalled for 2 s, and the
faults reach the judge afterwards, as a file. The judge prints how many sessions were read back in each, since a fault that nobody
looked at proves nothing.

Reading the old rules against the manual again showed these gaps, now closed:

- Nothing required a session to resume while a coordinator was still away. Resuming after the repair would have passed.
- Provenance could have named a dead server, if its firm was right.
- The `paused` event was awaited by one fault, and was no rule over the record.
- `max_tokens` and stop strings were only compared with the reference, which could share a mistake.
- Only the admin's key was tried on other people's sessions.
- The firm was frozen before the store was hit, so the newest commits had time to settle. The schedule for separate machines hits the store first.

One fault of each kind for each role would not fit in a quarter of an hour, because a store node can need 30 s to rejoin. So most faults hit
several roles at once. That is harsher for safety, and makes the pauses a poor guide to single faults. Two of the cuts leave an island
with a store node, a coordinator, a gateway and one server of every firm: all that it takes to write, except a second disk.

[The last of these runs](#the-first-releases-last-run) lists the machines and the faults. Each run had 24 firms, 400 clients and the same 23 faults.

| Commit | Seed | Sessions | Tokens | Rules held, of 15 | Forgeries caught |
| --- | --- | --- | --- | --- | --- |
| `42f7a1e` | 1 | 8,581 | 3,308,308 | 14 | 15 |
| `bf55720` | 2 | 10,354 | 4,072,194 | 15 | 15 |
| `0f9ca85` | 3 | 9,876 | 4,198,032 | 15 | 15 |
| `4ec3504` | 4 | 9,440 | 3,706,321 | 15 | 15 |

The first run reported six streams that had not resumed. Each was the client's fault: it had sent a cancellation to the frozen or
cut-off gateway, and was waiting for that instead of reading. `593f4bf` lets it do both. The rule did not change.
A run on `bf9480f` was stopped after nine minutes, with no verdict, because the code had changed. A whole run takes 16 to 18 minutes.

One fault on `0f9ca85` proved little. After the primary came back with an old disk, the election ended just as the frozen firm was released, so
only one session was read back in time. On `bf55720` all 387 were. A fixed schedule also meets a different primary each time: sessions were
required to carry on during 12 faults on `bf55720`, 9 on `0f9ca85` and 11 on `4ec3504`.

On `4ec3504` nothing was read back in time after the primary's old disk, nor after the third power cut. That one took the primary while the node
with an old disk from the second was still catching up, 32 s after its return, so the store stopped. A schedule that holds the firm until
the store answers would close this gap. The fixed one cannot.

These were the longest waits of any client on `bf55720`, first tokens included, from one trial each:

| Fault | Seconds |
| --- | --- |
| None, over 4 s | 1.0 |
| A coordinator killed; frozen | 1.4; 2.3 |
| A standby and a coordinator cut off, twice | 1.8 and 2.3 |
| The primary, a gateway and 12 servers killed | 3.8 |
| The primary, a coordinator and 12 servers cut off one way, three times | 4.4 to 6.9 |
| A gateway frozen or cut off for 12 s, with other machines, five times | 9.2 to 14.1 |
| A gateway loses power, with other machines | 45.6 |

The last two rows mostly measure these clients, which give a silent stream 8 s and any other request 45 s. In the first run, where I traced them,
the longest such waits were all spent on the silent gateway. `enbanc.client` has the same 45 s by default.

The loss of one of two servers was timed apart, with `enbanc chaos watch` and two trials of each way. On `bf9480f` the longest waits were 1.7 s
(killed), 1.8 (frozen), 1.8 (cut), 1.4 (cut inwards) and 1.9 (cut outwards), all for first tokens, and six trials of ten missed the goal of 1.5 s.
On `bf55720` two of ten missed, with 2.1 s (killed) and 1.6 s (cut).

When the primary and a coordinator go together, the takeover waits for the failover: 7.7 s in the first run. Three times over the runs on `42f7a1e` and `bf55720`, a cut
came while the former primary was still rejoining, and the store stopped until the repair, as its manual says. A node that returned from a power
cut with an old disk took about 20 s to become a standby on `bf55720`, against about 5 s with an empty one.

## Once a firm's servers shared its sessions

Until `1327b61` both servers were asked for everything, so losing one needed no action. Now a coordinator must notice and deal again.

**Did the run share at all?** Provenance says so. On `4ec3504`, in sessions of 100 tokens or more, a firm's main server gave a median 91% of the
tokens, and for every firm server 0 was the main one in 44 to 46% of those sessions.

**Could a session wait for ever?** The simulation revives every server at its end, so it cannot say. A throwaway harness moved the engine only on
news and on its own alarms, with two or three servers a firm. They stalled, restarted, disclosed different amounts or stayed dead, under audits
and follow-ups. On `1327b61`, 1,392 schedules ended equal to the reference, 859 of them with sharing. One more hung because the harness had lost an alarm.
The models were made up, so this says nothing of a transformer's cache.

Reading the change found two faults, both fixed in `227acb2`:

| Found | Measured |
| --- | --- |
| A server that stood in for its twin read the few tokens that it lacked only after every queued prompt of a shorter session | With 0, 10 and 40 prompts queued, sessions under way waited 2, 10 and 40 rounds |
| A test of running ahead of a stalled firm had been shortened from 30 tokens to 14, and passed by its seed | Eight seeds reached 10 to 25 tokens. The old test had never had the smallest trees that it claimed |

**What does a lost server cost?** One schedule of 20 faults ran on two commits: five ways, twice each, at one firm and at 12.

| Commit | Tokens checked | No fault | One firm | 12 firms | Trials over 1.5 s |
| --- | --- | --- | --- | --- | --- |
| `227acb2` | 2,976,951 | 0.8 s | 0.7 to 1.4 s | 0.7 to 1.9 s | One: 12 firms cut outwards, in which 37 waits were over |
| `4ec3504` | 3,225,950 | 0.9 s | 0.8 to 1.4 s | 1.0 to 1.6 s | One: 12 firms frozen, in which one wait was over |

The commits differ only in which first tokens go first after a stall, so both misses count. Neither came at the hand-over: they began 3.7 and 4.8 s
into the fault. For the second run the workers had one more line, to log each injected stall. Its miss matched three stalls of two firms' remaining
servers, which overlapped and together lasted 1.48 s. With no twin left, nothing hides those. The first miss was not traced.

## The first release's last run

On `4ec3504`, all fifteen rules held for 9,440 sessions and 3,706,321 tokens, and all fifteen forgeries were caught. Every node that was
started or reconnected came back into service unaided.

It ran on 13 virtual machines with default settings: three coordinators, two gateways, three store nodes, one machine for the clients,
and four for 24 firms with two servers each. The firms had the reference pass times and stalls, and were 10 or 40 ms away with no cap.
There were 400 clients, and 23 faults in 11 minutes:

| Times | Fault |
| --- | --- |
| 3 | A coordinator is killed; one is frozen; all are killed |
| 2 | A firm is frozen; 12 firms are cut off one way |
| 2 | The primary, a gateway and 12 servers are killed together; they and a coordinator are frozen |
| 9 | Each store node in turn is cut off, both ways and each way, along with one to four machines of other roles |
| 2 | The primary returns with an old disk while a standby lags; with an empty one after running on alone |
| 3 | A store node, a coordinator, 12 servers and, twice, a gateway lose power. They return with empty, old or their own disks |
| 2 | Every machine loses power. The second time, one store node was cut off beforehand and another returns with an old disk |

In 11 of them, every stream at an unharmed gateway had to carry on before the repair. In the other 12 a firm was away, or a store node was
still rejoining from the fault before. The roster was reweighed once. Each firm's servers shared its sessions.

Two faults prove little about lost tokens: the primary's return with an old disk, and the power cut that spared its disks. The store was down
for as long as the firm was kept away, so no session was read back in time.

## With the planner

Three runs were on 13 virtual machines with default settings: three coordinators, two gateways, three store nodes, one machine for 400 clients,
and four for 24 firms with two servers each. The firms had the reference pass times and stalls, and were 10 or 40 ms away with no cap.

| Commit | Faults | Sessions | Rules that held | Forgeries caught |
| --- | --- | --- | --- | --- |
| `9fb75d1` | 16 | 10,444 | 15 of 15 | 15 |
| `7394872` | 18: kills, freezes, cuts and power loss of every role, and old or empty disks | 7,371 | 14 | 15 |
| `90f4a4a` | 11: a coordinator is killed or frozen every 15 to 20 s | 5,039 | 14 | Not run |

No token was lost, changed or wrong. The rule that failed is that sessions carry on through a fault that the cluster can survive. Under that load, healthy coordinators
took each other for silent and so grew patient. A frozen one's sessions then stood until it woke, for up to 12 s. The longer wait was then confined to
silences that begin within 10 s of such a move. That covered the second run's case and not all of the third's, and the check was not repeated.

Nothing could be read back while both standbys were frozen, so that fault proves little about lost tokens.

The two failures had 97 and 186 breaches.
[Ownership](ownership.md) has the cause as far as we know it. The single-machine suites never showed it: their coordinators are not busy enough to miss heartbeats.

## With homes and the new ownership

### What was added

Three quarters of the clients now play `workday`, from a pool of visits so that every session can still be compared with the reference.
Half of its templates are published. A heavy user sends prompts of about 8,000 tokens on 24 lanes, and searches. A fifth of the visits are masked,
and some requests have penalties. I read parts of the source for the review below; the rules come from the manual. There are two new ones:

- A hidden term is not in the prompt that the firms got, and its owner sees no placeholder. The reference is given that prompt, so its match shows what they really got.
- `cached_tokens` never exceeds what the same user's other sessions share with the prompt, unless it starts like a published text. Users draw from one pool, so a cache shared between them would show.

### The runs

Seventeen virtual machines: seven for 24 firms with 2, 3 or 4 servers, four coordinators, three store nodes, two gateways and one for the clients.
The conditions were `large-models`, so each drafter was a process. Firms were 8 to 38 ms away, with no cap. One of the firms' machines started much more slowly than the rest.
Both runs had the same 27 faults in nine minutes, mostly 12 s long and 5 s apart.

| Commit | Seed | Sessions | Tokens | Rules held, of 17 | Breaches of carrying on | Other breach | Forgeries caught |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `8ef3479` | 1 | 5,327 | 1,633,753 | 15 | 593 | One 429 to a read | 17 |
| `2be1e85` | 2 | 4,692 | 1,516,234 | 15 | 842 | One late `paused` | 17 |

Their source differs by one line, in the command's flags. Of the second run's sessions, 709 were masked, 2,472 started warm and 260 were the heavy user's. None of the 82 logs held
a prompt or a key, but the power cut took the store nodes' earlier lines.

An ordinary PostgreSQL 15 ran apart, on one machine with 4 firms of 1 to 3 servers and 60 clients. It was killed or frozen every 15 to 20 s during the 16 faults of `run`.
All 17 rules held on both commits, for 257 and 306 sessions. Those faults do not require sessions to carry on before the repair.

### Each fault on `2be1e85`

About 390 sessions ran in each. One *stood* if it wrote nothing in the second half of the fault. The pause is the longest between two commits that overlaps the fault,
so a backlog shows in the next rows too; those are marked with a star. The heavy user is left out.

| Fault, in order | Stood | Longest pause, s |
| --- | --- | --- |
| None | 0 | 1.5 |
| A coordinator frozen | 0 | 3.6 |
| Server 0 of every firm killed | 14 | 16.4 |
| The primary, a coordinator and server 1 of 12 firms frozen | 228 | 39.4 |
| Every drafter killed | 31 | 39.4* |
| Server 1 of every firm frozen | 83 | 39.4* |
| Two coordinators frozen, 3 s apart | 0 | 28.5* |
| Every drafter frozen | 0 | 1.5 |
| Servers 0 and 2 of every firm stopped with SIGTERM | 27 | 14.0 |
| The primary's control file damaged, and a firm frozen for 30 s | | 60.0 |
| The drafter swapped, and a model rolled out | 69 | 60.0* |
| A coordinator with a fifth of its time | 5 | 60.0* |
| A coordinator killed, and eight firms left one server of four | 126 | 24.6 |
| A firm killed for 9 s | | 41.1 |
| A coordinator frozen as that firm returns | 222 | 41.1* |
| Six servers with a fifth of their time | 15 | 41.1* |
| A coordinator stopped with SIGTERM, and a gateway killed | 0 | 8.5 |
| Twelve servers frozen and woken every 1.5 s | 0 | 3.7 |
| The primary's disk full | 0 | 4.8 |
| Every coordinator killed, and a firm frozen for 12 s | | 31.2 |
| A coordinator frozen just after that | 0 | 31.2* |
| A coordinator cut from the firms, one way | 2 | 12.5 |
| A coordinator cut from the store | 0 | 3.8 |
| Twelve servers cut from two coordinators | 7 | 12.5 |
| Twelve servers lose 20% of their packets | 0 | 2.1 |
| A coordinator loses 20% of its packets | 3 | 6.2 |
| An island with a store node, a coordinator, a gateway and a server of every firm | 10 | 18.5 |
| The store and the coordinators lose power, and 12 firms are cut off for 50 s | | 69.5 |

In the four faults with a firm away, 396 to 414 sessions were read back, so each would have shown a lost token. The damaged disk was set aside.

### What failed, and why

**The old failure is gone.** Each frozen coordinator's sessions were claimed in about 1 s, or 5.5 s when the primary froze with it. None moved without a fault.

**Homes made a lost server dear.** Busy servers keep no copies, so the survivor of two must read about 200 sessions of, by my estimate, 1,500 tokens at 60 µs: 18 s.
When its twin has just come back empty, it holds nearly all 400, and losing it costs twice that. The measured 16 and 39 s fit. SIGTERM's 5 s cannot cover it.
New prompts are read meanwhile, so a first token came within 3 s while running sessions stood.

**A firm's return can throw its caches away.** A session whose home has left goes to the first server that is there, and never goes back.
When the frozen firm woke, its servers 2, 0 and 1 joined within 0.2 s. Provenance shows that 332 of 374 sessions had last used server 1, and that 301 of those
went on at the other two. Half of all waited over 5 s more, and the last 33 s. In the first run the same fault cost about 1 s more. Remembering the former home, and going back to it
while the new one has not read the text, [mended this](lost-servers.md) later.

I did not trace the two sessions that stood after a coordinator was cut from the firms, nor the three under its packet loss. [Ownership](ownership.md#faults-of-a-coordinators-network) has the likely causes.

**The late `paused`** was a stream that named the dead firm four times. Between those it got tokens, which matched the reference; presumably that firm had scored them before it died, and they had waited for
another firm's backlog. Its last came 0.95 s before the fault ended, and the next `paused` 0.06 s after. The schedule had declared that nothing else was wrong, which was untrue. It still counts. The gateway withheld `paused` for half a second after any commit, in case its status was old, and then slept until its next sweep. It now withholds it only if the firm has a connection, and wakes on time.

**The 429** went to a colleague's key after 30 s. By mistake the heavy user's was among those keys, and the manual promises her just that, but the record does not say whose it was.
`01f9340` takes hers out, and allows a 429 for her own sessions. No other rule changed between the runs.

### The changed fault tests

I read the changes from `5b9b6e0` to `2be1e85`. Most are as strict or stricter. These are looser, and none concerns a token's value:

- The simulation accepts a failure for a disclosure cap if any server of that firm ever had a low one, even while a twin that discloses everything is connected.
- The test that sessions do not bounce back to a coordinator that was cut off no longer heals it first.
- The test of waking to hand over an unscored share turns rebalancing off, and allows any number of alarms in a second.

### Not covered

Old and empty store disks, slow disks, wrong clocks, Transformers models and their budgets of room, disclosure caps, chat messages, sign-in, exports, and an ordinary PostgreSQL with a standby.
Nothing measured a lost server at 10 µs a token, where copies are kept.

## With spans and recovery

On `2f2deb6`, with the same machines, timetable, rules and seed as on `2be1e85`. This time the developers ran it, so it is not the independent run that the last was.
There were 5,823 sessions and 1,913,516 tokens. Sixteen rules held, all 17 forgeries were caught, and carrying on had 474 breaches, against 842.

The clients started half a minute late, by our mistake. So the first frozen coordinator met no load, and their opening rush fell into the killing of server 0, when no session was yet running. That spoils both trials,
makes the next one harder, and accounts for at least two of the three breaches that are not in the table. Only the clients' machine was searched for secrets in logs.

| Fault | Sessions that stood | Longest pause, s | On `2be1e85`: stood; pause |
| --- | --- | --- | --- |
| The primary, a coordinator and server 1 of 12 firms frozen | 235 | 15.8 | 228; 39.4 |
| Server 1 of every firm frozen | 1 | 9.9 | |
| A coordinator killed, and eight firms left one server of four | 74 | 15.3 | 126; 24.6 |
| A coordinator frozen as a killed firm returns empty | 161 | 34.3 | |
| Servers 0 and 2 of every firm stopped with SIGTERM | 0 | 4.9 | |
| A coordinator cut from the firms, one way | 0 | 2.5 | 2; 12.5 |
| A coordinator loses a fifth of its packets | 0 | 2.7 | |

We proposed to replace the rule with [the manual's bound](../docs/firms.md#when-a-server-is-lost). A reviewer who wrote none of the code agreed that the rule asks more than one server can read, but refused the bound as less strict:
it counts shared text that is read only once, and gives every session the last one's deadline. So the rule stands, and fails.

## The last run before 0.2.0

The checker was again a model that wrote none of the code, and no rule changed. It rebuilt the timetable from the tables above, so the order and lengths are the same, but not every target.
The 17 machines had 100 cores. Firms were 10 to 40 ms away, and each of their machines was capped at 300 or 400 Mbit/s. The drafter was swapped for 12 s and then swapped back.

| Commit | Firms | Sessions | Tokens | Rules held | Breaches of carrying on | Forgeries caught |
| --- | --- | --- | --- | --- | --- | --- |
| `d412510`, a rehearsal on 35 cores | 6 | 5,209 | | 14 of 15; the reference and the logs were not checked | 531 | Not run |
| `857e555` | 24 | 5,383 | 1,743,769 | 16 of 17 | 523 | 17 |
| `857e555`, an ordinary PostgreSQL on one machine, killed four times and frozen three | 4 | 215 | 80,899 | 17 of 17 | 0 | 17 |

Of the 5,383 sessions, 728 were masked, 2,446 started warm and 277 were the heavy user's. None of the 97 logs held a prompt, a key or a traceback. In the four faults with a firm away, 370 to 408 sessions were read back.
A rule that already fails catches its forgery for nothing, so for carrying on only the last row counts.

### Which breaches could be avoided

The *sum* is the worst firm's tokens to be read again, times 60 µs, over its servers that are left. It leaves out what a session shares with a published text, with its user's other lost sessions, or with any of hers that a survivor has had.
*Must stand* counts the sessions that do not fit in the fault even if the loss is known at once, the shortest go first, and the servers do nothing else. No system without copies could save those. Both come from the record's provenance.

| Fault, of 11 to 12 s | Unshared tokens | Servers left | Sum, s | Must stand | Stood | The last resumed after, s |
| --- | --- | --- | --- | --- | --- | --- |
| Server 0 of every firm killed | 208,000 | 1 | 12.5 | 3 | 19 | 14.7 |
| The primary, a coordinator and server 1 of 12 firms frozen | 348,000 | 1 | 20.9 | 64 | 176 | 15.4 |
| Server 1 of every firm frozen | 202,000 | 1 | 12.1 | 3 | 25 | 12.8 |
| A coordinator killed, and eight firms left one server of four | 310,000 | 1 | 18.6 | 39 | 95 | 18.1 |
| A coordinator frozen as a killed firm returns empty | 475,000 | 2 | 14.3 | 18 | 202 | **28.1** |
| An island with a store node, a coordinator, a gateway and a server of every firm | 161,000 | 1 | 9.7 | 0 | **5** | 13.1 |

So five of these faults break the rule for any system without copies, and at least 127 of the 522 sessions had to stand. All but two of the 522 had lost a home; those two were not traced.
In the second fault, server 0 had only just returned empty, so its twin held 370 of the 394 sessions. No new session got a token in that one, which is the 523rd breach. The sum does not excuse it.

Two rows are the system's own:

- **A firm that returns empty takes twice its sum.** In the rehearsal its two servers read 1.07 million tokens for 0.55 million that waited, and the last session resumed after 38 s. `857e555` reads a lost text once before copying it.
  They now read 0.78 million, at nearly full speed, and no session stood in the next fault, where 68 had. New prompts and published texts explain part of the excess. The rest was not traced.
  From the servers' return it took 26.5 s, where [the manual's bound](../docs/firms.md#when-a-server-is-lost) for one loss gives 23.6.
- **The island** needed 9.7 s of reading and took 13.1. A takeover came on top, and perhaps an election. It was not traced further.

### The other faults

No session stood in these. The heavy user is left out.

| Fault | Longest pause of a stream, s |
| --- | --- |
| None | 1.5 |
| Every drafter killed; frozen; swapped, with a model rolled out | 1.6; 1.5; 2.3 |
| A coordinator frozen; two; one with a fifth of its time | 2.7; 2.8; 2.3 |
| A coordinator stopped with SIGTERM, and a gateway killed | 2.6 |
| A coordinator cut from the firms; from the store; losing a fifth of its packets | 3.9; 2.4; 3.6 |
| Servers 0 and 2 of every firm stopped with SIGTERM | 2.8 |
| Twelve servers frozen and woken every 1.5 s; cut from two coordinators; losing a fifth of their packets | 3.3; 3.5; 3.8 |
| The primary's disk full | 5.1 |
| The primary's control file damaged, and a firm frozen for 30 s | 31.0 |
| Every coordinator killed, a firm frozen for 12 s, and then a coordinator frozen | 15.5 |
| The store and the coordinators lose power, and 12 firms are cut off for 51 s | 56.3 |

Six servers with a fifth of their time came just after the firm's return, and inherited its pause. First tokens waited up to 5.1 s with no fault, and up to 21 s in the survivable faults.

### Four servers on `peak`

The same machines then ran `857e555` under `old-accelerator`, with four servers a firm, the `public` drafter and six coordinators. Three or four firms shared a machine, with 100 Mbit/s for each, and ingress had no cap.
Each row is one trial, and two sessions of each of the two runs were compared with the reference.

| Case | Goal | Measured |
| --- | --- | --- |
| Slowest 1% | 23, and at least 19 | **21.1**, with a median of 25.8 |
| First token, p99 | 1.5 s | 1.35 s |
| One server of every firm killed for 20 s | No pause over 4 s | 3.6 s |
| Their return | No added pause | 2.0 s, from the moment that they joined. With no fault the longest were 1.7 to 2.2 s |
| They carry their share | Within 30 s | After 10 s they scored a fifth to a third of each firm's tokens |
| Each coordinator frozen in turn for 9 s | 2 s more than with no fault | 2.3 to 3.3 s. Every share was claimed within 1.5 s, and nothing moved as `slow` |

### Promises that no rule covers

The seventeen rules cover the five promises, idempotency, refusals, cancellation, deletion, keys, ownership of sessions, rosters, masking, the privacy of the prefix cache, and logs. These rest on other tests alone:

- Chat completions, responses, exports, sign-in, audits, retention, backups, certificates and disclosure caps.
- A seed that the gateway picks, the 422 for a reused idempotency key, and the ending of a revoked key's open streams.
- Every promise of speed, such as what the others keep beside a heavy user.
- Old, empty and slow store disks, wrong clocks and Transformers models, which this timetable lacks. [Slow disks](half-working.md#the-two-open-rows-with-24-firms) ran apart.

## The run before 0.3.0

`9db87d4` on one machine with nothing else on it: 24 firms of two servers, 400 clients, the replicated store and 30 faults, with no masked prompts and no heavy user. All 17 rules held over 20,078 sessions and 6,638,848 tokens, and all 17 forgeries were caught.
Killing every process paused sessions for up to 21.8 s, and killing the store's primary for 6.7 s. An earlier run, of `1f6029b`, had broken one rule with [a 500 in a failover](bugs/store/other-new-dropped-inside-the-driver.md).

`6189bdd` then ran the same with `--mask --heavy 10`, beside two chaos runs and other tests. All 17 rules held over 11,031 sessions, 1,721 of them masked, and 3,810,334 tokens. No forgery was tried.
Those chaos runs held every promise: 449,823 tokens on SQLite, and 1,519,417 on the replicated store. There `standby-power-slow-twin` paused sessions for 7.6 s against a goal of 5, and for 5.9 s at `861ccf0`, both on a busy machine.

## The check of 0.4.0

The checker was a model that wrote none of the product. It wrote its two new rules, for batches and the queue, from the manual. It had read the lab's code and the gateway's code for events, and read more to trace what failed.
It added whole contracts, batches, an overload, cuts between twins, a worker of `e57d2b1`, and the loss of two store disks of five. None of the seventeen older rules changed.
Before each fault the run waits for half of its clients to have a session, and a queued one now counts.

### Smaller runs

All had three firms at 60 µs a token and, but for one, 400 clients. The product was that of `90555ad`. Other work shared the 32-core machine, at load averages of up to 59.

| Servers a firm | Store | Faults | Sessions | Result |
| --- | --- | --- | --- | --- |
| 2 | SQLite | A server of every firm killed; frozen. The check was still the old one | 2,255 | 17 of 17 rules held |
| 4 | Five nodes | 9, with all that was added | 5,144 | 19 of 19 held, and all 19 forgeries were caught |
| 2, all on two cores | SQLite | As the first, with contracts and a batch | 1,124 | 19 of 19 held |
| 2, all on two cores | Five nodes | 5 survivable ones | | **Failed:** the queue had not drained 240 s after the load ended. No new session was written in any fault |
| 4 | Five nodes | All, shuffled | | **Failed** in the sixth, `old-primary`: the store did not return in 240 s |
| 2, with 20 clients | Three nodes | `blackout`, `old-primary` | | **Failed** in the same way |
| 4 | Five nodes | 14 others, with a heavy user | 4,131 | **18 of 19 held:** six lines of batches had too many `cached_tokens` |

**An old disk from before a change of addresses stopped the store.** `up` moves every store node when it restarts. A node that then came back with an earlier disk logged `not joining` for as long as the run waited, though the others had served under the new list.
Others had restarted too, so the election needed it.

**Bulk work counted its own reading as cached.** A new user's `flex` prompt of 56,000 tokens, which nobody had sent before, was sent back to the queue by lawyers who came after 0.5, 1.5 and 2.5 s.
It ended with 10,544, 24,126 and 37,327 `cached_tokens`. Left alone it had none, and another user with the same prompt always had none, so nothing leaked.

**A starved cluster admitted almost nobody.** In the fourth run, output fell from about 700 tokens/s to 40 to 70 for over three minutes, with 4 to 14 sessions writing in any 20 s and about 390 queued. That was not traced.

### The 298 streams that did not carry on

An earlier model ran an extended check on `dd8f875`, at a load average of 91. By its report 16 of 17 rules held, and carrying on flagged 298 streams. Its code and record were lost, so that run cannot be traced.

The two starved runs show a likely cause. The rule takes a stream with any event as under way. Clients that ask for `?queued=1` get events while they wait, and if those count, the rule flags 186 to 391 streams in each of the seven faults.
Every one was still queued, and had never had a token. The recorder keeps those events apart, so the rule sees what it always saw, and it flagged no stream in either run.

The rule also wants a session to be both submitted and written during each fault. The manual does not promise that when the queue is longer than the fault, but any replacement would be looser, so it stands.

### The full run

`a777225` mended the count of cached tokens, and the same trial then gave none. `8e7ff44` mended the old disk for `up`. The product was then that of `a948a31`, and it was run once:

```sh
python -m tests.independent.run --dir D --conditions large-models --coordinators 6 --store-nodes 5 \
  --old firm-00/0 --cut-twins --contracts 8 --batch 50 --mask --heavy 4
```

That is 24 firms of four servers, one of them a worker of `e57d2b1`, with two gateways and 400 clients. All 35 faults came in 15 minutes, in the default order, which had stopped the store before.
The 32-core machine's load average reached 97, and other tests were still running when it began. **Eighteen rules of nineteen held.** All 19 forgeries were caught, though the rule that failed catches its own for nothing.

| Sessions | Tokens | Queued | Masked | On contracts | The heavy user's | Lines of batches |
| --- | --- | --- | --- | --- | --- | --- |
| 10,143 | 3,033,843 | 6,087 | 1,342 | 156, of up to 56,098 tokens | 253 | 357, of which 7 were bad on purpose |

**Four streams said `queued` after they had shown tokens.** All four sessions had begun to write in the last second before the store stopped in `empty-standby`, and one gateway then sent each a single such event.
Every later read said `paused` or beyond, they went on with the others, and their tokens were right. By the code, the event comes from the gateway's list of waiters, which was presumably stale for want of the store.
So the notice was false, and nothing shows that they were sent back. It still counts, and is not mended in `a948a31`.

No stream stood or was cut in the six faults that sessions must carry on through. These are single trials, without the heavy user:

| Fault | Longest pause of a stream, s |
| --- | --- |
| Every firm's servers cut apart, both ways; one way | 1.4; 1.3 |
| A server of every firm killed; frozen; killed while cut apart | 1.8; 1.9; 1.5 |
| The primary and a standby dead | 3.4 |
| A gateway, a coordinator and the primary killed with 400 queued | 4.4, and a first token took 133 |
| Every process killed, five times, four of them with two old or empty disks | 39 to 45 |

All 95 servers of 0.4.0 logged a lost twin. Only the store nodes' logs had tracebacks, and none passed through enbanc's source files.

Not covered: separate machines, lost unflushed writes, full or slow disks, cuts around the store, gateways or coordinators, wrong clocks, Transformers models and their real state, and a firm with only old workers.
[`tests/README.md`](../tests/README.md#the-promises-and-their-rules) lists the promises that no rule covers.

### The full run, repeated

`ed1689f` mended the false `queued`, and `481e03b` [another breach of that rule](bugs/coordinators/stop-new-heir-holds-back.md). Another model, which wrote neither the product nor the check, then ran `481e03b` once, with the same command, seed and rules.
The 35 faults came in the same order, and the load average reached 91. **All nineteen rules held.** The forgeries were not repeated.

| Sessions | Tokens | Queued | Masked | On contracts | The heavy user's | Lines of batches |
| --- | --- | --- | --- | --- | --- | --- |
| 11,187 | 3,358,849 | 5,991 | 1,490 | 167, of up to 56,098 tokens | 265 | 459 |

The longest pause was 3.5 s in the six faults that sessions must carry on through, and 46 s when every process was killed. In the overload, a first token took 152 s.
The false event had struck four sessions of 10,143, in one fault, so one clean run is weak evidence by itself that it is gone.

**Counting queued sessions makes the wait before each fault looser.** The same model read that change in `run.py`. The wait used to need 200 sessions under way, and now one under way and 199 queued would do.
A cluster that came back admitting only a few would pass it, and the next fault would meet few streams. Every session under way must still move on after each fault, but no rule asks how many there are.
It made no difference to either full run: by their records, at least 271 sessions were under way as each fault began, so the old condition was met too.
The wait was therefore put back as it had been, and counts only sessions under way.
