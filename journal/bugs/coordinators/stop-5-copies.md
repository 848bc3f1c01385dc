# Sessions stood still when a busy firm lost a server

**Found by.** The outside checker, a model, and then on one machine by the core tester, a model.

**How it showed.** With one of two servers frozen for 12 s, 89 of 400 sessions wrote nothing in the second half. After a whole firm's freeze, 79 waited over 3 s.

**Cause.** A firm kept copies only while they were cheap, so the survivor had to read a lost server's texts again. [That sum](../../lost-servers.md#the-sum) cannot be shortened.
A returning firm's sessions went to whichever server came first, which [had been mended](../../lost-servers.md#going-back-to-the-cache).

**Fix.** Every session has a copy, room permitting. The rule that weighed a copy against its session's age is gone, and the limit on reading is infinite.

**Test.** `test_however_long_the_reading_would_take_a_lost_server_leaves_none`, which failed without the fix. Both of the tester's scripts pass: no session stood, and the longest wait after the return was 0.6 s.

The outside check can now take a server from every firm on one machine, and its rule is unchanged:

    python -m tests.independent.run --dir D --sessions 400 --tokens 500 --heavy 10 --store sqlite --coordinators 2 \
        --conditions C --faults freeze-servers kill-servers freeze-servers

`C` had three firms of two servers at 60 µs a token, and the machine's load was about 50 on 32 cores. It was not run with 24 firms.

| Run | Result |
| --- | --- |
| No wait before a fault | The rule failed. The first freeze came 7 s into a rush of 400 prompts: none stood, but no session ended, so none began. The kill came 2 s after that server woke, while it was still reading, and 114 stood. The second freeze passed. After a SIGTERM that followed it at once, a first token took 40 s, which was not traced |
| 45 s before each fault | All 17 rules held, for 1,804 sessions. No fault paused one for over 1.8 s. In the opening rush, before any fault, a first token took 41 s |

So the rule holds for one loss at a time, and not for a second before the copies have been read again.

**A second loss is a limit.** A server can score a text only once it has read it. A session whose home and copy both go before a third server has read it has no reader left, whatever a coordinator does.
Only a copy at every server would avoid that. Then no number of servers would read faster than one, a firm would hold no more sessions than one server does,
and a firm with two would still pause if it lost one just after the other had restarted empty. So [the manual](../../../docs/firms.md#when-a-server-is-lost) states it, with the length of the pause.
`test_sessions_carry_on_through_the_loss_of_a_second_server` has the losses 15 s apart. Its case "at once", an expected failure, became
`test_a_second_loss_at_once_pauses_only_unread_texts_by_name_and_for_their_reading`: only sessions that the survivor never held stand, each names the firm, and all go on with the right text within the manual's sum.

**Cost.** `enbanc simulate WORKLOAD --coordinators 3 --window 40`, with the first six firms of `large-models` and one seed:

| Workload | Servers | Median | Slowest 1% | First token p99, s |
| --- | --- | --- | --- | --- |
| `peak` | 4 | 22.9 to 20.0 | 19.5 to 17.1 | 1.07 to 0.77 |
| `peak` | 2 | 16.1 to 11.9 | 13.5 to 9.0 | 1.54 to 4.73 |
| `workday` | 4 | 18.9 to 14.5 | 12.2 to 5.4 | 1.65 to 6.24 |
| `workday` | 2 | 11.9 to 7.3 | 2.9 to 1.8 | 10.7 to 24.1 |

That is 13 to 39% of the median, and far more than the 5% that [homes.md](../../homes.md#measured) suggested. Reading copies after all else might win some back, and was not tried.
