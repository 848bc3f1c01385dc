# A review of the tests that changed after 0.2.0

A reviewer, a model that wrote none of them, read each change that took lines from a test or its helpers between `4306bb9` and `a6e7f57`, and the four [fault tests that had been loosened](bug-other-16-loosened-tests.md).
A verdict rests on reading unless its row reports a run. The tests that start clusters or store nodes were read and not run.

## Weaker, and restored

No restored assertion showed a bug.

| File under `tests/` | Change | Verdict |
| --- | --- | --- |
| `engine/test_endings.py` | Every session got 2,000 more steps, and not only those that had rested | Weaker. None may be left after the first 2,000 again |
| `engine/test_scheduling.py` | The clock jumped a second before a bulk job arrived | An easier workload, and not needed. The jump is gone. The warm-up keeps its 120 rounds, since it no longer ends in 100; it measures nothing |
| `engine/test_slowness.py` | The case of two answers of 0.9 s was dropped | Weaker. It is back |
| `coordinator/test_sessions.py` | `resumed` went with its field. It served to send the tags of a session that had waited | Weaker. The test now finds the tag in the work sent |
| `gateway/test_outcomes.py` | A deletion before the first read gave every route its 404, so no race had to happen | Weaker. The three routes that read more than once must meet one again |
| `gateway/masking/test_on_the_page.py` | Any row that hid the name would do | Weaker. It must be her matter's only choice for that name |
| `gateway/sign_in/test_leaving.py` | An old login was tried before signing out, but no longer after | Weaker there, stricter elsewhere. It is tried at both times |
| `test_compile.py` | Skipped altogether without PyTorch | Weaker. The stand-in is checked either way |

## The four that had been loosened

| File under `tests/` | Change | Verdict |
| --- | --- | --- |
| `simulation/world.py` | A cap may fail a session only if no server of the firm declared a full one. A pause needs a better server to have been away | As strict. Its two broken builds are caught (run) |
| `coordinator/test_ownership.py` | The coordinator is healed again. One assertion is reversed: if it is well and the others are cut off, sessions return in round 8, where none could for 20 | Rightly different. Sessions must leave a coordinator that has lost a firm after about 1.5 s ([coordinators](../docs/coordinators.md)), which the old assertion forbids. Its purpose was an idle coordinator that only seems well, and with that fault put into the bench, two of the four cases of loss fail (run) |
| `engine/test_copies.py` | Rebalancing is on, and the first alarm must hand the share over, at the exact time. It has 4 sessions, where it had 32 | As strict. With 32, all of them finish before any quiet spell (run) |
| `independent/checker.py` | No 429 is allowed | As strict: the rule is that of `5b9b6e0` |

## The rest

| File under `tests/` | Change | Verdict |
| --- | --- | --- |
| `independent/`, and the chaos tool's `machine.py` and `site.py` | One module freezes and kills processes. Two faults are new | Stricter. Times are the same, and a test keeps the product out of the judge |
| `replica/test_election.py`, `model.py` | A larger model, with four more kinds of fault | Stricter. The old model also passes, and the new one catches the old broken rule that trusts restarted nodes (run). Its exception for old disks holds only during an upgrade |
| `replica/test_failover.py` | Up to five tries to catch a rewind, which is now also damaged | As strict. Only the staging is repeated, and a failure in any try fails the test |
| `replica/test_fitness.py` | The test of a wider receive buffer went | Its code [went too](half-working.md), and nothing promised it |
| `replica/scale.py`, `trio.py` | New interfaces | As strict |
| `engine/test_scheduling.py`, a stalled firm | Under half of the nodes asked for is now demanded only at the former patience. The default gives 226 of 449, and so fails the old line (run) | Stricter in what the firm does: exactly the live nodes, and under 280. 0.2.0 scored 816 and was allowed 1,384 (run). The ratio at the default is no longer tested |
| `engine/test_scheduling.py`, others | Four sets of seeds, and three waves | Stricter |
| `engine/test_slowness.py`, lists | Under half of a quick firm's is now demanded at 40 ms. At 20 ms it is 1,134 of 1,827, and so fails the old line (run) | Stricter in what the firm does: under 1,500, where 0.2.0 scored 2,502 and was allowed 4,448. Without the price, both new bounds are broken (run) |
| `engine/test_slowness.py`, prices; `test_clock.py`, `test_need.py` | Inputs follow new tuning, with the same limits | Rightly different: a quarter of a round is now free ([scheduling](../docs/scheduling.md)), and the patience and the rule for a rush changed |
| `engine/test_exact.py` | A session pauses while the generous twins hang, and its winner is hidden | Rightly different: it pauses while a server that might prove its token is away, and a flat row is now a proven tie. It still may not fail |
| `engine/test_homes.py` | 120 sessions, where it had 200 | Rightly different: firms take turns at checking. `test_spans.py` pins one in a hundred |
| `simulation/`, others; `coordinator/`, others; `worker/`, `wire/` | New interfaces and more cases | As strict or stricter |
| `upgrade/` | Two files became one, with a third release. The old protocol's number is exact | Stricter |
| `store/test_backups.py` | The restore is interrupted in another function | As strict |
| `store/test_schema.py` | A record of removals no longer carries an unknown table | Rightly different: it holds nothing that a lawyer typed. The old assertion stands for a restore from the old store |
| `store/test_terms.py` | Rewritten for the new way of keeping choices | As strict, with `test_choices.py` and the page's test of an old draft |
| `store/test_choices.py` | Its gateway never counts as cut off | Harmless: the file is new, its coordinator sends no heartbeats, and `gateway/test_isolation.py` tests that |
| `gateway/masking/test_revealing.py` | Also checks what is held back | Stricter |
| `gateway/page/`, `gateway/test_sessions.py` | New wording. A late write is refused, and not removed afterwards | As strict or stricter |
| `gateway/test_serving.py` | `/health` gives 503 when cut off | Rightly different: [the API](../docs/api.md) now promises it |
| `documents/test_documents.py` | A hidden row's text is hidden too | Rightly different: a row with only its end mark hidden is now read, which `test_word_layout.py` tests |
| All others | Names, arguments and moved helpers | As strict |
