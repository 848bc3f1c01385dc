# On a crowded machine, sessions went back and forth as `slow`

**Found by** [the check of the release](../../release-check.md), a model, with STOP-21's script.

**How it showed.** After a crash one coordinator held all 100 sessions. It called itself slow and handed them over, and its heir did the same.

**Cause.** A crowded machine still serves an idle process promptly, and the owner compared itself with an idle coordinator. By reading, e57d2b1 has the same comparison.
The back-off only spaced the moves out, and a restart forgets it.

**Fix.** An owner that seems slow says so in its note, and coordinators with no sessions then keep half a core busy. An idle one's figures can start a tally, but not finish it.
Paces are not compared while the others lose a third of their time too.

These are single runs of the script on six cores, which other runs shared, with busy loops started before the first kill. Before the loops, all wrote 926 to 1,300 tokens/s.

| Code | Busy loops | Moved as `slow` | Tokens/s at the end | Longest pause, s |
| --- | --- | --- | --- | --- |
| 90555ad6 | 8 | 700 | 540 | 52 |
| Only the trial of idle coordinators | 8 | 200 | 560 | 20 |
| That, with no move for slowness, as a control | 8 | 0 | 1,010 | 10 |
| The whole fix | 8 | 0 | 927 | 17 |
| The same again | 8 | 0 | 887 | 22 |
| 90555ad6 | 16 | 400 | Under a quarter | Not recorded |
| That, with no move for slowness | 16 | 0 | 382 | 61 |

The trial alone was not enough: the same machine gave paces of 190 and 100 µs for many seconds, while both coordinators lost about two thirds of their time.
Four runs of the fix gave no result, and were not traced. In two, not every session had written after a minute, before any fault or loop; in one of those the coordinators held only 86.
In two with 16 loops, the gateway listed no coordinator to kill. So the fix is unmeasured at that load, where the trial may itself cost time.

**Test.** `test_nothing_moves_to_a_coordinator_that_does_better_only_because_it_is_idle` and the three after it, in `tests/coordinator/test_ownership.py`.

**Cost.** Half a core at each idle coordinator, until 10 s after the evidence ends. An owner that was stopped for 80 ms in every 100 lost its session to an idle one after 2.4 s.
