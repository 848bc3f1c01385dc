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
