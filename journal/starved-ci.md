# CI on a starved machine

At 3ee4967 CI took 2,915 s on a host that took half of the processor time, and seven tests failed. Four were repairs of the store. The figures here are single runs on a machine
with 32 cores and a load of 40 to 80.

## The failures

| Test | How it was found | Cause | Change |
| --- | --- | --- | --- |
| `blends_one_firm_too_few` | It took 212 s where its neighbours take 35 | The broken build hid a firm from the engine, and `may_leave` raised for that firm at every report. Its links were dropped again and again, so the cluster was seen whole only by luck | The build ignores every method that takes such a link. It takes 34 s, and the test fails if links are missing |
| `test_nothing_queues_behind_history…` | A sleep of 1 s in its middle failed it | The batch runner's poll uses the history lane, and was counted as an abandoned search | Only requests' statements count, and exactly one may follow the jam |
| `test_real_servers` | After servers and the gateway were frozen, four sessions had 234 tokens while one had 6. With passes of 130 ms, six of eight were `queued` | Below the speed floor the gateway runs four sessions and queues the rest, as it should. The failing assertion itself was not reproduced | `queue=False`, also for three tests in `test_crashes`. With passes of 130 ms the eight are then within 4 tokens |
| `test_six_firms_upgrade…` | Two copies on one core both failed | One took 22 s for the operator's restart, nearly all of it in starting three processes. The other's gateway had no coordinator yet and a slow store, and said `isolated`, which the test's lawyers did not retry | They retry it, in that step only. The limit stays 15 s (4.9 s on two cores), and the other tests yield to this one |

Wrong guess: that a stalled server starved its sessions. With one of the four frozen for 8 s, the sessions stayed within 22 tokens of each other.

## Waste

| Waste | Cost | Now |
| --- | --- | --- |
| `PYTHONDONTWRITEBYTECODE` was set, so every process compiled the sources and every test process rewrote the tests | `enbanc --help` 3.1 s against 2.4, collection 31 s against 21 | `.ci/run` unsets it |
| Every start of a cluster, or of one host, ran five processes to compile kernels that were compiled | About 2.3 s each, and 25 of them for a small `chaos` | A mark beside the kernels, named by the sources' times, Numba and the processor. A stale one costs only time, and `enbanc compile` ignores it |
| Collections during imports and at exit | Up to 0.5 s of a start of 2.3 s | What a command imports is frozen |
| Tests waited for four releases and the bounds-checked kernels to compile | Today's kernels take 120 s of processor time | `tests/prepare.py` compiles all of them while packages are installed |
| The simulation read an unchanged store again and again | 0.51 s a storm against 0.47, with the same counts | Answers are kept until a row changes |

There is no lock around compiling: a fault test may freeze its holder, and every other cluster would wait.

## Tried or measured, and left

- The simulation's profile is flat. A third is `Engine.step`, a quarter is scoring, and no function has 5% to itself.
- conda-forge's optimised Python 3.11 ran storms 15% quicker than an unoptimised build. It would also change SQLite and OpenSSL under every test.
- An idle store of three nodes takes 0.7 of a core, in its nodes' polls and etcd. Those set the time of a failover.
- Each test of the page starts a browser, for about 5 s of processor time with its page.
- `nice` ranks processes only within one session, where Linux groups them so: at 19 in a session of its own, a busy loop got as much as one at 10. Each cluster has a session.
  All test processes, their replicated stores and the simulation share one, so those lose most when cores are short. A session for each test process is untried: Ctrl-C would miss it.

At a higher priority the six firms' story still failed once, with a pause of 5.13 s against 5, while 26 other test processes ran and the host took a third of the time. It now runs alone, with the same limits.
