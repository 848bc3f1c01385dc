# OTHER-35: fault tests had been eased

**Found by** a model that read the tests' history. [Four crash tests](../admission/other-34-overload-test.md) have their own record.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `test_lost_rows.py` and `test_repair.py` no longer ran on the replicated store | Its primary repairs a loss by itself, and so raced the test's repair | Both run there again, with the same assertions. `tests/replica/by_hand.py` keeps the primary's repairs out; `test_lost_pages.py` tests those |
| The strays' test accepted any of 20 looks, since gathering took 3.5 s and not 1.8 | The rig's models take no time. The meter gave one server 14 ns a token and the span's own server 450 ns, so that seemed eight times slower for two seconds, and was rightly avoided | The test gives every server one cost. Its 1.8 s and its workload are as they first were |
| The six firms' lawyers retried `draining` and broken connections at any time | A gateway says `draining` only after SIGTERM, on connections that are already open, and `isolated` when it hears neither its store nor a coordinator. The story stops the gateway and both coordinators in one step. This is from reading the code: the first failure's record is gone | Those are accepted in that step alone, and fail the test in any other, on a new request too |

**Tests.** Those named. No fault of the product was behind them.

**Tried.** Holding the primary off only once the schema was complete came too late: it had begun a check, and later repaired the test's losses from its archive.

**Cost.** About two minutes of one test process.
