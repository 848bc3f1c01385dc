# A fault check of late probes and coarse lists

The tester was a model, which wrote none of [protocol 5](protocol-5.md) or the store's changes since 15a38c7f. It read those changes, recorded clients under faults, and judged each fault test that had changed.
**No token was wrong or lost.** It found a wrong `cached_tokens` and a backup that a migration made fail, and both are mended.

## What is promised

| Promise | Where | How it was checked |
| --- | --- | --- |
| A list decides no token until a later probe has passed. A server that goes wrong on every text changes none | Guarantees | Runs 3 to 5, and the simulation |
| A server with nothing else to do probes by itself | Protocol | Read, and every session of every run ended |
| State leaves for a twin only after all six probes | Guarantees | Read |
| Coarse lists change no token, under any reconstruction, with penalties and ties | The brief, decoding | Every session against the reference, and `test_coarse.py` |
| A fine list needs no pass, and goes only once it is vouched for | Protocol | Servers lost while they owed one |
| First tokens, penalties, plain reconstructions, audits and checked sessions get fine lists | Decoding | Read. A checked session gets them at the firm that is checked |
| Coarse and fine lists together keep within the cap | Firms | Read, and `test_coarse.py` |
| A damaged answer gets a refusal | Protocol | Read, and `test_fuzz.py` |
| The five main promises, through any crash | The brief | All runs |

Reading found no way to a wrong token or a hang. It missed [a false omission beside a capped twin](protocol-5.md#coarse-lists), which the simulation found. These were suspected, and are guarded:

- Asking early for fine lists clears a verdict, and would hang if no firm then owed one. It is done only where there is no verdict yet.
- A server that owes only a probe or a fine list could be blamed for an omission. It counts as done only from the answer that vouches.
- A rival whose codes were rounded down could win. 1.0625 bounds the rounding, and a list with smaller codes goes fine.
- Unproven lists could outlive their server. They go with its mirror.

## The records

Each run had three firms of two servers with weights 1, 2 and 1, two coordinators, two gateways, masking, and five cores or so of a machine whose load average was near 100. It had 64 clients, or 56 in run 6, since a coordinator asks for coarse lists only from 16 sessions on.

    python -m tests.independent.run --dir D --sessions 64 --tokens 120 --contracts 1 --batch 4 --mask \
      --coordinators 2 --servers-per-firm 2 --conditions THREE_FIRMS --store sqlite --seed 71

| Run | Store | Faults | Sessions | Tokens | Rules that held |
| --- | --- | --- | --- | --- | --- |
| 1 | SQLite | All 19 | 6,250 | 1,032,151 | 19 of 19 |
| 2 | PostgreSQL | 17, with old and empty disks and a blackout | 3,234 | 494,274 | 19 |
| 3 | SQLite | 12 servers go wrong, and a coordinator is killed | 1,663 | 245,975 | 18: one `cached_tokens` |
| 4 | PostgreSQL | 9 go wrong after their batch's probe, and the primary is killed | 679 | 109,187 | 18: two sessions took turns |
| 5 | SQLite | 12 go wrong after their batch's probe, and a coordinator is killed | 953 | 133,436 | 18: likewise |
| 6 | PostgreSQL | 7, of coordinators, servers and the primary | 390 | 55,192 | 19 |

Runs 1 and 2 had `2d209466` with the [new reading of standings](store-at-scale.md) merged in. Runs 5 and 6 had `86219645` with the first fix below. All had lasting Hides. Runs 3 and 4 had no batch, and run 6 no contracts.

In runs 3 to 5 a script outside the project made a worker's model lower the best code of every list, from a signal on. It hit one server, or both of a firm at once.
**The first attempt was too kind.** The probe in that same batch went wrong too, so the wrong lists need never have left. In runs 4 and 5 the first wrong batch spared its probe. That gave 3,321 wrong lists in 21 passes, and none decided a token. Over 4,000 answers in each of those runs carried fine lists.

**A session counted its own reading as cached.** It began under half a second before a server failed its probe, and reported 365 of 366 tokens as cached, though its user had sent no such text. A doubt opens every session afresh, and it then borrows what the firms have just read for it. Only a redraw and a new epoch were allowed for, as in 15a38c7f. Now nothing counts after a session's first slot. The cause is inferred from the times, and an engine test gave the same wrong count.

**`no_lawyer_goes_back_to_the_queue` failed twice, and is unchanged.** All four sessions were those of the one user who sent a contract of 22,000 tokens every few seconds. In run 5 she caused 39% of all reading. After a doubt her sessions ask for slots again, and by the code they are then held back, as [a heavy user's may be](../docs/heavy-users.md). The rule excuses only the lanes of `--heavy`. Excusing hers would loosen it, so it stands.

The longest pause was 1.7 s while every firm lacked a server, and 23 s when every process was killed. When both servers of a firm went wrong it was 12 s. A first token took 41 s in run 4.

**Between a coarse list and the fine one.** A new engine test restarts a server just when it owes fine lists, half the time after one wrong pass, on models made of near ties. 64 seeds lost 116 servers and changed nothing, nor did 64 new seeds each of `storm` and `while_servers_go_wrong`. A build that awaits no probe fails 4 of the test's 12 seeds.

**Not run:** a real process killed at that very moment, Transformers models, twins cut apart, separate machines, lost unflushed writes, and the forgeries.

## Again after the last fixes, on 24 firms

At 042c7685, a model that had written none of the protocol ran the outside check with 24 firms of two servers, 400 sessions at once, PostgreSQL and masking.
Servers were killed and frozen, every coordinator was killed, and the primary lost its disk. All 19 rules held for 5,625 sessions and 1,889,234 tokens. The longest pause was 8.5 s, and 2.9 s when every firm lost a server.
A run of all 30 faults was stopped after 13 for lack of time, and was not judged.

## Changed fault tests

| Test | Change | Verdict |
| --- | --- | --- |
| `independent/`: `cluster.py`, `run.py`, `released/` | No workers of an older release | As strict. Those are now refused, and no rule or fault changed |
| `promises/test_reference.py` | `k` 1 moved to equal weights | **Weaker:** `exact` with `k` 1 is still served under uneven weights. Put back |
| `replica/test_upgrade.py` | No test beside a store node of 0.2.0 | **Gone with its guard.** An election beside such a node could lose commits, and only the changelog's step now prevents one |
| `sabotage/builds.py` | Seals for digests, and one more build | As strict |
| `simulation/`: `world.py`, `parts.py` | Probes, and coarse lists from at most two sessions on | **Weaker:** no storm had several exact sessions on fine lists, as a quiet coordinator does. 60 now do |
| `simulation/`: `test_fuzz.py`, the schedules | Damage gets a fitting checksum, and new tests | Stricter |
| `test_a_bit_that_flips_in_postgres…` | Stands for three other tests too | **Weaker:** it took a right answer where an error was required, and tried no write to the damaged row. Both are put back. A row's header is under the page's checksum as any byte is |
| `test_a_lost_trigger_that_makes_checksums…` | Gone with those triggers | Such a server is refused, and that has a test |
| `upgrade/test_choices.py` | One more release, more Hides, deletion and erasure | Stricter. Each changed expectation hides more |
| `upgrade/test_masked_sessions.py` | One new field | As strict |
| `test_a_lone_server_that_goes_wrong…`, `test_a_stall_moves_nothing`, `test_copies_for_a_false_alarm…` | See [protocol 5](protocol-5.md#changed-fault-tests) | As strict for the new design. The last has longer sessions, and a new check that they still run |
| `test_six_firms_upgrade…` | The new procedure, marked `timed` | The same limits, with one pause fewer excused |
| `test_rows_are_not_written_off…` | The backups are blanked after the rows go | As strict. Its assertions are the same, and it now surely has a damaged backup |
| `replica/conftest.py`, `test_pulse.py` | A wait before the first test; renamed mocks | As strict. No assertion or limit changed |
| `test_lost_references.py` | Now `test_lost_scopes.py` | As strict for lasting Hides. The references are gone, and each witness that is left is lost in turn |
| `test_choice_orders.py` | A new model, with expiry, erasure and failed lines | Stricter about leaks, with the same seeds and steps. **Weaker** in that a continuation could hide anything. It may now hide only what its parent hid or its matters may |
| `test_undelete.py`, `test_later_outcomes.py` | No refusal for later Hides | As strict. They assert that those Hides are kept |
| `test_abandoned_searches…` | Replaces a test of threads | As strict about other users, whose order it now checks. One user's abandoned searches may hold two searchers of three, where they held one thread |
| `docs/guarantees.md` | Probes, and weights | No weaker. Wrong scores may now be sent, but the answer is still "No". The row for weights is new |

Two tests of damaged stores were failing on PostgreSQL:

- **A backup that a migration overtook failed,** since schema 9 drops a table. Only a table that looked empty made it start again. Any error in the copy now does, if the version has changed. The test is unchanged.
- `test_a_lost_trigger_is_named…` drops the trigger's function too, which the check now names. The test was wrong, and expects exactly those two. The same tester changed it, and nobody else has checked that.

## What is left of LEAK-23

[The rule for everybody](rules-after-a-restore.md) leaves two cases. Each has a row in [the known issues](../docs/known-issues.md), and a test that is expected to fail.

**A waiting session that a lost rule or Hide had failed.** Failing every session with no token, after any restore that is not from the old store, is a change of two lines. It was tried, and not kept. It fails every confirmed session in the queue and each batch's waiting lines, where the manual promises that open sessions carry on, and two tests of restores failed for that. Holding them until `enbanc users mask --repeated` would keep both promises. That needs a new state in admission and in takeovers, and is untried.

**A lost revocation of a certificate.** A coordinator whose folder is as old as the store seats the revoked firm. This was known from reading, and the test now shows it.
