# Five times the load

Speeds are tokens/s, as slowest 1% / median.

## The question for separate machines

Are 2,000 sessions on 24 firms of 20 servers as quick as 400 on four, and 400 on 96 firms of four nearly so? How long do streams pause there when a machine loses power?
480 workers take about 80 cores and 100 GB, so one machine of 32 cores cannot say.

## Method

Up to 46 virtual machines of 8 cores (two of 4): three for the replicated store, one for the load, one for the gateways, up to 15 for coordinators and 26 for the firms.
Delays of 10 to 39 ms and caps of 100 Mbit/s a firm were set in the network, with an ingress of about 1 Gbit/s, or 5 at five times the load.
The workload was `peak` with the costs of `large-models`, seed 1, and a window of 40 s. **Each figure is a single run,** with two sessions compared and none wrong.
The hosts were shared, and took up to 4 of a machine's 8 cores. One starved firm sets everybody's pace, so small differences mean nothing.

I first tried 3 firms of 20 servers and 2,000 sessions on one machine. It was starved, but showed one limit: a new cluster guessed its capacity at 750 sessions whatever its size, and queued 1,450. The guess now grows with the servers.

## What was the limit, in the order found

| Seen | Change | By itself |
| --- | --- | --- |
| 480 servers never joined 30 coordinators: 65 to 95 after five minutes, with 63% of the processor in TLS. All handshakes began together, each ended after its server's 2 s, and all dialled again. | 16 handshakes at once, the newest first (`door.py`) | All joined in about 25 s |
| An idle coordinator took 0.3 to 0.55 of a core, and an idle gateway 0.44, for pings, reports and statuses | Four idle servers a firm are pinged, idle links rest, and a status tells of idle servers in turn | Not measured apart. Together, 0.2 to 0.27 and 0.2 |
| A scrape had 48,000 series, and took 22% of a gateway | Links are summed by firm above 1,000 | 8,800 lines, 7% |
| Every batch visited every link | Only those in use | Not measured apart |
| Each coordinator heard from 100 to 180 servers a batch, since sessions that had strayed from its span never came back | Strays are brought in by state (`strays.py`), where a firm has over four servers | See the last row below |
| Enrolling 3,000 users took 110 s | Batches | Only the benchmark's set-up |

A server's copies also go to three twins, far apart in number, in place of all 19. That was not measured apart.

## Runs

| Sessions, servers a firm, coordinators, gateways | Code | Speed | Total |
| --- | --- | --- | --- |
| 400, 4, 4, 1 | | 19.77 / 23.03 | 9,315 |
| 2,000, 20, 20, 5 | With the door | 10.92 / 16.54 | 32,732 |
| The same | Resting links, links in use, and equal spans, on slow machines | 8.33 / 17.28 | |
| 2,000, 20, 30, 5 | Without gathering strays | 0 / 9.0 | 14,393 |
| The same | Gathering strays | Lost with the machines, unread | |

In the first run coordinators took 3.10 cores and the gateway 0.52, which is 3.9 for 10,000 tokens/s.
In the second each coordinator took 0.95 of a core, the gateways 4.0 and PostgreSQL 2.4, which is 7.0 for coordinators and gateways.
Midway through the last, coordinators lagged 5 to 13 ms and had counted about 30,000 answers where the run before had 80,000. They still took 0.8 to 0.9 of a core, and the status showed about 21,000 tokens/s and blamed a firm on a starved host.

**So five times the load keeps 55% of the slowest 1%'s speed at best, against an aim of 90%,** and the code as it stands has no finished run at that size.

## Wrong guesses

- I expected the store's one writer to be the limit. It took under 3 of its 8 cores.
- I expected more coordinators to help. Thirty were far worse than twenty: a coordinator's cost follows the servers that it hears from, not its sessions.
- I expected 18 strays to be gathered in 1.8 s, at three a call. In the test's rig it takes 3.5 s: gathering stops for over a second after six, and two of those visit other servers meanwhile. [The rig was the cause](bugs/store/other-35-eased-tests.md).
- Equal spans, in place of spans that follow the sessions, showed no gain and were taken out.

## Not run

Power cuts at this size, 96 firms, and any repeat. Every server still has a link to every coordinator, which is the next thing to redesign.
At this size the status also said of many working servers that nothing came from them. That is untraced. From the code: a resting link had only 0.15 s to spare before it counted as mute, and the status took the worst of all coordinators' views. [Both are mended](slow-drafts.md#mute-servers).
