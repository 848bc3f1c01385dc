# Injecting conditions and measuring

## The problem

Every speed figure rests on the emulated links and on the load generator. If either is generous, or is itself the
bottleneck, the figures mean nothing. Both must also run without root, on a laptop and in CI.

## Links

`tc netem` needs root and Linux, and a delay inside the coordinator would let the scheduler see what is coming.
So the emulator is a TCP relay in its own process. It was the only design built.

- It computes each segment's arrival time from the cap and the delay and never sleeps for a rate. A late timer
  then delays bytes without lowering the rate, and idle time earns no burst.
- The ingress cap is a second queue that segments enter in the order they arrive, which is why all firms share
  one process. That process carried 998.6 Mbit/s from 96 firms under a cap of 1,000.
- The event loop's timers have a 1 ms tick. Segments go at the nearest tick: a 25 ms round trip measured 24.7 ms at
  least and 25.7 ms at the median.
- A cut holds bytes and does not drop them, since TCP would resend them.

## Nodes never outlive `up`

`PR_SET_PDEATHSIG` exists only on Linux and misses grandchildren. In its place a shell leads the nodes' process
group and reads a pipe that only the supervisor holds. It also inherits the directory's lock, so a new `up` cannot
start until the old nodes have been killed.

A node that restarts needs its old port, and a port that was only found free can be taken meanwhile by any
outgoing connection. The supervisor keeps each one bound but not listening, which on Linux still lets the node listen.

## What counts as a session's speed

Counting only sessions that finish inside the window would drop the slow ones. So every session alive in the window
counts, and the load stays on afterwards. At 2 tokens/s a 2,700-token session would take 22 minutes, so sessions
are cut off at an age of 40 s and count with their speed so far, their last silence included.

Short windows mislead. With a 20 s window and a 1 s limit, K = 64 showed a slowest 1% of 2.8 beside a median of 5.5,
because sessions a second old were judged on their wait for the first token.

## On separate machines

One machine ran the emulator, the load and every node, so we could not tell its limits from the design's. We repeated the cases
on about 30 virtual machines, with the delays and caps in the network. The method is in `docs/performance.md`.

**Check the network first.** Our first cap was set between the two groups of machines, 100 Mbit/s from each. Uploads measured 99.9, but
three firms downloading from one coordinator got 36, 62 and 9: it also capped each coordinator's total. We moved it to the firms' machines.
The tunnels add about 2 ms to a round trip, so each delay is set 2 ms short.

Every full-length run, as the slowest 1% and the median, with the number of coordinators in brackets:

| Case | `0164256` | `04584fd` | `bf9480f` | `bf55720` |
| --- | --- | --- | --- | --- |
| `peak` | 15.4, 17.5 (4); over 30 minutes 16.1, 20.8 | 20.6, 24.3 (8); 19.0, 22.5 (3) | 20.5, 24.3 (6); 19.3, 22.7 (3) | 19.8, 23.6 (6); 20.1, 23.8 (6) |
| Two servers | | 25.6, 28.6 (8) | 24.8, 27.4 (6) | 26.6, 31.0 (6) |
| Two servers, first token p99 | | 0.96 s | 0.85 s | 1.05 s |
| `all-hands` (8) | | 5.1, 7.1 | 6.3, 7.8 | 6.3, 7.9 |
| `old-accelerator` (8) | | 6.4, 9.5 | 7.5, 9.9 | |
| `96-firms` (8) | | 18.8, 21.3 | | |
| One of three killed | | void | 19.0, 22.4 | |

The `0164256` runs had 21 machines for the firms. The void run was our script's fault: it killed a process on every machine, and
showed a 49 s pause that we at first took for the product's.

- **One machine was the limit for 96 firms.** Their workers used 33 cores here, more than that machine has.
- **A 90 s window can show just one of two states.** The first run's median was 17.5 throughout, and we would have blamed the network.
  The 30-minute run then sat at either 18.1 or 22.4 for minutes on end ([rounds](rounds.md)). It has not been repeated with the present scheduler.
- **Under overload the slowest 1% measures the start.** In `all-hands` at `04584fd` they were short sessions submitted in the first 10 s,
  behind 3,000 prompts. Sessions submitted after the warm-up had 6.4 where all had 5.1, and in `old-accelerator` 8.5 against 6.4.
- **Summed resident memory misleads for PostgreSQL.** The primary's processes summed to 2.1 GB at the start and 8.6 GB after 30 minutes,
  because each counts the shared buffers that it has touched. Counting each page once, it went from 375 to 643 MB.
- **The coordinators' 5% after minute 5 looks like high-water marks.** It came in steps of up to 8 MB, once on all four within seconds, and one
  coordinator grew by under 1 MB in its last 19 minutes. They keep freed memory on purpose, and we found nothing that is kept for an ended
  session. We did not profile the heap.
- **`long-outputs` confounds length with time**, since all its sessions start within 10 s. We guessed that the step near token 3,300 was the
  next sessions' prompts being read, but it began before any session had ended. Staggered starts [settled it](scaling.md#long-outputs-slowed-at-their-end).

## The emulator's accuracy

These are from its one process. It has since been [spread over several](answer-path.md#the-link-emulator).
`pytest -s tests/lab/test_links.py` measures it with bulk transfers:

| Set | Measured |
| --- | --- |
| One firm at 20 Mbit/s over three connections, each way | 20.0 Mbit/s |
| One firm at 100 Mbit/s and 40 ms | 100.0 Mbit/s |
| 1 Gbit/s of ingress, 24 and 96 firms sending | 999.7 and 998.6 Mbit/s |
| A round trip of 25 ms | least 24.7, median 25.7 ms |
