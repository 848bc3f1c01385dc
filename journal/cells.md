# Cells

Figures are marked **M** (measured on real processes), **H** (measured with [hollow nodes](hollow-lab.md)), **C** (computed from the table) or **E** (estimated). Most are from one run. Speeds are slowest 1% / median, in tokens/s.

## The problem

Adding machines added no capacity. [Five times the load](five-times.md) on five times the servers kept 55% of the speed, and 30 coordinators were worse than 20. Every server had a link to every coordinator.
A study at 15a38c7f, on 16 cores, found why:

- A coordinator costs about 0.15 core, 0.0003 for each link and 250 µs for each answer. A busy link costs as much as 15 idle ones (H).
- With 100 sessions it wrote 2,381 tokens/s from one server of each of 24 firms, 1,759 from four, and 749 among 30, where its sessions had strayed to 369 servers (H).
- The full mesh of 21,600 links could not be held even idle. The same nodes in ten cells were up in 28 s (H).

| 2 firms × 30 servers, 600 sessions (M) | Tokens/s | Speed |
| --- | --- | --- |
| Mesh, 5 coordinators | 12,023 | 13.3 / 19.1 |
| Mesh, 12 | 6,559; 9,315 | 3.7 / 11.7; 9.3 / 15.5 |
| Mesh, 12, with fixed spans | 10,939; 8,329 | 8.4 / 17.3; 11.0 / 14.8 |
| **A prototype with six cells of two** | 11,924; 13,570 | 11.4 / 18.8; 13.7 / 21.2 |

| Other cure | Why not |
| --- | --- |
| A relay at each firm | It removes idle links but no answers, costs 142 µs an answer (M), and can fail |
| Regions that merge firms' lists | A merged pass would stall 21% of the time (E), and hide each firm's list from the checks |
| A cheaper coordinator | 1.3 to 1.5 times (E), against a collapse of 3 to 7 (M) |

## The table

| Who serves which cell | Result |
| --- | --- |
| Rendezvous hashing, with no table | The busiest server got 5 times its firm's mean (simulated in the study) |
| Whole servers only | With 22 servers in 10 cells, most cells have 2 for the work of 2.2 (C) |
| Exact fractions, moving the least weight | When one of 30 is lost, its cell gets a tenth of nine others, and so nine more busy links (C) |
| **Equal ranges of one line** | A cell has at most one server more than its share. With firms of 22 to 40 the busiest has 1.03 times the mean (C) |

The line has a second use. A text's position names its server whatever the cells are, so no change of coordinators costs a cache, and gateways need no table: each coordinator's status gives its range.
Ranges are fixed, where [spans](spans.md) followed the sessions. A gateway balances by sending elsewhere what a busy coordinator cannot take, first within the cell. That is its part of OTHER-63.

**Where a newcomer goes** decides how many texts keep their servers (C):

| | At the end | In the middle | **At multiples of the golden ratio** |
| --- | --- | --- | --- |
| 30 servers become 60, one at a time. At best half stay | 2% | 3% | 43% |

One more or one fewer keeps 66%. If ten neighbours go, closing the gap keeps 5%, and filling it from evenly spaced places 45%. New links, of 2,160: 27 when a firm loses a server, none for a lost coordinator, and 768 when all firms go from 30 to 33.
A revision of 720 servers takes 7 ms, and the table has 5.5 KB.

**Three servers a cell,** since a hearing needs three. So 96 firms of four are one cell of 384 links. Two cells would have 288, which did not seem worth a second rule. Neither is timed under load.

**Who runs** comes from heartbeats, which say whom each coordinator has seated and for which models. The store's own list of servers takes 5 s to miss one, and does not know that a roster refuses it.
So a roll-out or a higher cap on one server needs no rule of its own: every cell is lent a server of each kind.

## The first table collapsed

It answered every change at once. Three starts of 720 hollow servers and 30 coordinators, on 32 cores that other work already filled, were never ready (H).
The first wrote 2,050 tables and made 17,300 links in two minutes. Late servers were marked away, their cells were lent others, those dialled, and that made more of them late.

| Change | By itself |
| --- | --- |
| Lend only below two, take nothing back for 10 s, space tables by 0.5 s, and drop only a server that stayed away | 180 tables in 80 s, and still a collapse |
| A hive keeps to one core. Its threads had stood still for 13 s, queueing for a core with the interpreter's lock | Still a collapse, with 9,966 links in 65 s |
| Newcomers get their places together. Five servers a firm had been one cell, which is 3,600 dials that the next table undid | Not measured apart |
| One coordinator works out the tables. Together they had taken 8 cores | Not measured apart |
| A server begins at most eight dials at once | 24 servers and 30 coordinators: 2,533 connections for 720 links became 782, and 34 s became 18 (H) |

With all of them, on 32 idle cores, with SQLite, links between twins and no drafter (H). The crowded machine was not tried again:

| Firms × servers, coordinators | Ready in | Links, and connections made | Cores of an idle coordinator |
| --- | --- | --- | --- |
| 24 × 3, 3 | 46 s, which includes a machine's first start | 216; 217 | 0.107 |
| 24 × 30, 30 | **33 s** | 2,160; 2,867 | 0.126 |
| 24 × 30, 48 | 36 s | 3,468; 4,400 | 0.143 |
| 96 × 4, 12 | 25 s | 4,608; 4,614 | 0.337 |

The first three have 72 links a coordinator, so an idle one still costs a fifth to a third more in the large clusters. Whether that is work or a busier machine is untraced. The last row is the price of one cell for 96 firms.

The door, which greets a few callers at a time, stays: three coordinators with 720 servers are still one cell, and a firm may list only one coordinator.

## Reading only the neighbours

Each coordinator read every heartbeat four times a second. Now it reads its own cell's and the next one's, and any row whose slow part has a new digest. Any news makes all read everything for 2 s, so takeovers use the same rule as before, with the same facts everywhere.
A dead cell has no news to give. The cell before it times its silence and says so in its heartbeats, which the rest believe unless they have seen that coordinator beat. A first version believed it only of coordinators that it had never listed, and two dead neighbours then kept sessions past ten rounds.

A dead coordinator's sessions go to its cell: in the prototype that took 1.2 s, against 3.3 s if any cell might inherit. A cell that loses a firm's servers is lent others before its sessions may move, since one firm then reads and not all.

Two firms of six servers and four coordinators, with 40 sessions, on four cores of a crowded machine (M). Nodes were frozen, so no socket closed:

| Frozen | Longest pause between two commits |
| --- | --- |
| Nothing | 0.5 s |
| A coordinator | 2.3 s |
| All of one firm's servers in a cell | 2.8 s |
| Both coordinators of a cell | 1.8 s |
| A whole cell, which had only five of the sessions | 0.8 s |

`enbanc chaos --faults cells --store postgres` has the same site on pretended machines, with six sessions. Every promise held over 61,399 tokens (M):

| Longest pause | Killed | Cut off |
| --- | --- | --- |
| A whole cell | 1.5 s | 1.4 s |
| Its coordinators | 1.2 s | 1.7 s |
| One firm's servers in it | 0.9 s | 2.1 s |

With firms of twelve and eight coordinators, half of the servers were stopped and later started again. Four cells became two and then four, and no pause exceeded 0.5 s (M). That run was not overloaded, so it says nothing of the gain in output.
Two such small cells on shared cores cannot show whether untouched cells keep 90% either.

## Sessions that moved for no cause

In a hollow run with 30 coordinators, 349 sessions had moved as `cut_off`. I first blamed stalls, but stopping all servers for 1, 1.6 and 2.5 s drew no complaint. Giving them a tenth or a fifth of their time for 12 s drew 73 (H).
A starved server answers its links in turn, so among 29 witnesses some one had always just heard it, and any witness counted. Each now has a tally of its own, and the same starving drew 2.
The run of 3,000 sessions was not repeated, so this is its likely cause and not a proven one.

A second false witness came with cells: whoever did not list a server counted as hearing it, and 17 sessions left a coordinator whose guest had frozen. Now only the cell's own servers are compared.

## On separate machines

The first run at full size had 720 servers and 45 coordinators, at bc41a714 (M). Ten cells formed. Its logs showed three faults of this design. The mends have tests, but **have not run at that size**.

| Seen | Cause | Change |
| --- | --- | --- |
| With the store's primary on a starved host, 897 sessions left live coordinators as `silent`, through about 100 tables | All 45 wrote each death into the table. They queued for one row, with a flush of 100 ms each, which probably held up more heartbeats | Only the first living coordinator writes. A round that claims sessions writes no table. Nothing settles while coordinators come and go |
| The same | A slow store gave a silent coordinator no more time | Each allows twice the third longest wait of its own last 40 heartbeats, up to 3 s |
| One coordinator inherited 131 sessions within 45 s, and then lagged | The rest of its cell were on starved hosts, and a cell inherited whatever was left of it | With 32 sessions or more, the cell inherits only if at most a third of it ails |

In a run with no fault, 252 sessions moved as `slow`. The same few coordinators complained again and again, some while idle, and hosts took up to 39% of a machine in the next run. So I take those verdicts for right.
A loss of power at a third of one firm's servers, and at three coordinators, paused sessions for up to 7.6 s, **over the floor of 5 s**. The lent servers came after 1 to 2 s, and the heirs claimed within a second.
Every coordinator then marked each lost server in the store, 895 times in all. How much of the pause that and the slow store made is untraced.

## Changed tests

No fault test was removed or eased. `test_dialler.py` gives its coordinators a table in place of a list, and `test_ownership.py` gives each note its address, with the same scenes and limits.
