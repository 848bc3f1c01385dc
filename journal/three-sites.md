# Three sites

## The question

The manual has a layout for three sites that nobody had measured. With 30 ms between sites:

1. Does `peak` under `small-drafter` keep nine tenths of one site's slowest 1%?
2. When any site loses power at that peak, is nothing confirmed lost, and do streams go on within 8 s through the shipped client?

One machine cannot answer either. The replicated store on the same 32 cores as 24 firms costs a sixth of the speed by itself, which is more than the difference in question,
and its processes share one kernel and one page cache. So the faults are rehearsed on one machine with three firms, and only the figures come from separate ones.

## What the rehearsal found

Three sites and three firms ran in network namespaces, on a machine with a load of 50. Each figure is one run, through the shipped client.

| Source | Between sites | Longest pause when the primary's site goes dark | Longest wait for a first token |
| --- | --- | --- | --- |
| 1dfb911, six lawyers | 0 | 15.2 s | 45.5 s |
| With the client's keep-alive (a068325) | 0 | 6.1 s | 3.5 s |
| The same, 60 lawyers | 30 ms, by a relay of packets | 11.2 s | 13.2 s |
| With the shorter grace and more connections (53fb707) | 30 ms | 9.7 s | 8.6 s |

**The client waited out its time-outs.** A machine with no power sends no reset.

| Option | Verdict |
| --- | --- |
| Heartbeats each second, and a shorter `silence_s` | Not built. It mends only streams, and takes a busy gateway for a dead one. A `start` may rightly be held for 30 s |
| Sending a slow request to a second gateway too | Not built. It doubles the load just when the gateways are slow |
| **TCP keep-alive, and 3 s to connect** | The other kernel answers however busy its gateway is. The store's connections already did this, and now share the code |

Linux's `TCP_USER_TIMEOUT` also ends a connection whose reader leaves its buffer full, so bodies over 32 KiB go without it. [The page](#the-page) cannot set any of this.

**The dead coordinators were given time to find the store.** The store was back 3 s after the cut, and the takeover came 3 s after that: the grace that follows any outage.
It now ends a second after most coordinators are back (9b43f6f). On separate machines, takeovers came 1.7 to 2.6 s after the store could commit.

**A distant gateway was short of connections.** A read is a query and then a replicated write, so three round trips, and six connections carry 66 reads a second.
Once that write takes 0.1 s, statements share connections. That suits a slow disk, but here each costs the others a round trip. Reads took 150 to 350 ms, and the median first token
1.9 to 2.5 s at a distant gateway, against 0.4 to 0.5 s with no delay. Now a server that the kernel finds over 4 ms away gets three times the connections, sharing starts later by four round trips,
and a transaction's statements stay prepared (53fb707). The one rehearsal after that was no better, at 2.3 to 2.8 s, but the replicated write had itself gone from 74 to 118 ms on the busy machine.
On separate machines, one run each of seed 4 gave a slowest 1% of 16.26 without these changes and 18.94 with them. The median first token at the distant gateways fell from 1.41 and 1.57 s to 1.15 and 1.18 s,
and beside the primary from 1.01 to 0.96 s. The three changes were not measured apart.

Not built: making the replicated write part of the read's own statement. It would save a third of each read, but durability would then depend on the planner evaluating it.

## On separate machines

[The last section](#the-runs) has the method and the figures. The source was a068325 with the changes of 9b43f6f and 53fb707.
The kernel measured round trips of 11.7 to 41.4 ms to the firms. Two handshakes between sites took 30 and 36 ms. Packets were of up to 60,000 bytes, in tunnels.

Two runs of seed 1 came before the alternating ones: 21.22 with no delay, on a068325, and 17.60 at 30 ms. In that one, the 14 slowest sessions all began in the first 20 s,
and a standby found its disk slow at about the 21st.

**The hosts were shared, and got busier.** From the second pair on, site A's coordinators wrote 14 to 18 tokens/s while C's wrote 22 to 26. Its host had by then withheld 2,623 s of processor time,
against 3,637 s that it used. So the later pairs mostly measure the hosts. Site A's machine was replaced after the second fault, with an empty disk. All three hosts then withheld one to two cores.

**One trial missed 8 s.** The other sites' coordinators had called themselves slow, so site B held 390 of the 400 sessions when it lost power.
They were taken over 1.6 to 4.3 s after the cut. At 5.8 s one heir found itself well again, and took 290 of them from the other three, so many were opened twice. Pauses of over 6 s numbered about 80.
An heir of last resort could keep its sessions for 8 s, as `Restraint` has others do. But the first to do so would then look like the only fit heir, and take them all. So the wait is the taker's instead: for 10 s after any coordinator's last heartbeat, nobody claims for mere slowness.
A slow owner still writes, and no death is declared sooner. In the model of rounds, each session now moves once in those 8 s.
The later trials are of the other two sites, and do not stand in for this one.

## Where the seconds go

From the logs of one run of `tests.sites.outage` at 7d8a98d: three firms, six lawyers, no delay between sites, and a load of about 20 on 32 cores. The longest pause was 4.1 s. The cut's moment is inferred from the gateways' time-outs.

| Until | Takes, s | Could it be shorter? |
| --- | --- | --- |
| The standbys have left the silent primary | 1.9 | 1.5 s is `failover_after_s`. [0.5 s saved a second](failover.md#speed), but starved machines already cause needless elections |
| One has won, and the other follows it | 0.4 | Little |
| The dead coordinator's sessions are claimed | 1.4 | Its silence is counted in heartbeats that the store accepts, so this cannot begin earlier |
| Their first new token | 0.4 | It grows with the texts that the firms must be sent |

Clients leave the dead gateway after 3 s, beside all this. At the peak on separate machines the first two rows took 3.5 to 4 s and the third 1.7 to 2.6 s, which leaves 1 to 2 s of the 7.3 and 7.5 for the last.

The third row could overlap the first if gateways reported a coordinator whose link has been silent for 2 s. That was not built: a starved coordinator is silent too, and the unanswered dial that tells them apart ended 0.4 s after the claims.
So no timer was shortened, and **3 s for a whole site is not reached**.

## The page

A browser has no keep-alive to set, so the page asks for a heartbeat each second and reopens a stream after 3 s of silence. That can take a busy gateway for a dead one, which costs one more request.
So each such silence doubles the next, up to the former 15 s. That also suits an older gateway, which ignores the request. Which gateway it then reaches is up to nginx. Requests other than streams keep their 45 s.

## Also seen

- Users are added one at a time, so the benchmark's 3,000 take 110 s at 30 ms. After the first two runs they were enrolled once, and their keys reused.
- A failover took 3.5 to 4 s. In the one that was traced, the standby spent 1 s streaming the old timeline's last file again from its start.
- Not measured: five store nodes, firms that dial through a front, and clients behind a proxy.

## The runs

In these runs each site was a virtual machine of 8 cores, with a store node, a gateway and two coordinators. Each of 24 firms had a machine, with the delay and cap of `small-drafter`
set in the network, and no front. A third of the clients began at each gateway. The hosts were shared, and withheld much processor time after the first row.

| `bench peak --window 40`, seed | Slowest 1% with no delay between sites | With round trips of 30 ms | Kept | Median first token, s |
| --- | --- | --- | --- | --- |
| 1 | 21.92 | 21.16 | 97% | 0.76 and 1.06 |
| 2 | 16.88 | 12.97 | **77%** | 0.73 and 1.15 |
| 3 | 13.13 | 12.82 | 98% | 0.86 and 1.59 |
| 4 | 17.95 | 18.94 | 106% | 0.82 and 1.09 |

Below, `python -m tests.sites.lawyers` played `peak` through the client, and after 30 s one site was cut off and lost its power. Each row is one trial.
Nothing confirmed was lost, and all 5,392 texts equalled the reference. The goals are to keep 90% of the speed, and to go on within 8 s.

| Site lost | Longest pause, s | Longest wait for a first token, s |
| --- | --- | --- |
| A, the primary's | 7.3 | 7.3 |
| C, the primary's | 7.5 | 6.3 |
| A, a standby's | 4.0 | 6.9 |
| B, a standby's, which held 390 of the 400 sessions since the others were short of processor time | **8.9** | **8.9** |
