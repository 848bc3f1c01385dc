# OTHER-34 and 35: an unsteady overload test, and crash tests without admission

**Found** by a run of CI on a busy machine, and by a model that read the tests' history.

**How it showed.** `test_no_waiter_is_lost_or_doubled…` failed with "the overload ended before the crash". Four crash tests set `speed_floor = 0`.

**Cause,** by reading, since I did not repeat the failure. The test made 20 waiters once, and they drained while it uploaded a batch and killed two nodes. The restarted gateway could also admit them all (STOP-41).

**Fix.** The test fills the queue again just before the kills, and checks every added session like the rest. The four crash tests use the shipped admission. With an earlier form of the first, all five passed once, at a load of about 130 on 32 cores.

## A second failure

In CI the refilling once went on until it got 429. A trace showed that if the queue drains for 9 s, the three bulk sessions end, and so can never wait again. Refilling can also make the test's one user a flood.
The test now replaces bulk work that has ended, checks all of it, and sets `user_share = 1`. The logs of the failed run were not kept, so which of the two it was is unknown.
