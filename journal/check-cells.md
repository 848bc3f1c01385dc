# A fault check of cells, and of servers without numbers

The checker was a model, which wrote none of this code. It read the changes since 5aa885ad, recorded clients under faults, and judged the record.
**No token was lost, and none was wrong beyond what [the guarantees](../docs/guarantees.md#a-server-that-computes-wrongly) admit.** It found a dispute that a server could shed, and a cut-off cell that kept its sessions. Both are mended.

## What is promised

| Promise | Where | How it was checked |
| --- | --- | --- |
| The five main promises, through any crash | The brief | All runs |
| A wrong or old table never changes a token | [Cells](../docs/cells.md) | Cells away for 16 s, which outlasts their places |
| A lost cell's sessions go on in the others | Cells | Killed and frozen cells |
| So do those of a cell that cannot reach a firm | Cells | Cut cells. **It failed** |
| A change of servers pauses nothing for good, and no token names a server that was down | Cells, guarantees | Servers stopped, killed and started in a takeover |
| A number has one process, and one whose number went to a successor restarts | [Replicas](../docs/firms.md#replicas) | Numbers taken from killed and from frozen servers |
| A server that goes wrong on every text changes no token | Guarantees | Runs 2 and 7 |
| A dispute bars its parties in every cell, through every restart | Cells, [scheduling](../docs/scheduling.md#servers-that-disagree) | Runs 2 and 7. **It failed** |
| A deposed primary confirms nothing | The replicated store | It was frozen with a whole cell, and woken with it |
| A guided text is the reference's, fits, and keeps hidden names | [Guided output](../docs/guided-output.md) | A fifth of the sessions, and the new rule `guided_text_fits` |
| No user reuses another's reading | The prefix cache | `no_user_reuses_anothers_reading`, and reading `worker/cache/` and `inventory.py` |
| A lawyer's session that has started is not sent back | Overload | All runs |

The outside check's other rules, which [its page](../tests/README.md#the-promises-and-their-rules) lists, ran too.

## The records

Each run had 72 ordinary lanes, 16 guided ones, one of contracts of 22,000 tokens, a batch and masking.
It had eight cores of a machine whose load average was between 50 and 160 for most of the time, so **no pause here is a measurement of the design**.

    python -m tests.independent.run --dir D --conditions THREE_FIRMS --servers-per-firm 6 --coordinators 4 --cells --cut-twins \
      --sessions 72 --guided 16 --tokens 120 --contracts 1 --batch 4 --mask --store sqlite --seed 81 --faults freeze-cell ...

| Run | Cells | Store | Faults | Sessions | Tokens | Rules that held |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 2 | SQLite | A cell frozen, killed twice and cut; servers change in a takeover; frozen servers succeeded | 2,875 | 335,317 | 20 of 20 |
| 2 | 2 | PostgreSQL | Ten servers go wrong, four as their cell's coordinators die; then one that spares its probes | 997 | 135,245 | 20 |
| 3 | 2 | PostgreSQL | A deposed primary; a cell frozen, cut and killed; servers change; an old disk; a blackout | 1,057 | 153,726 | 20 |
| 4 | 4 | SQLite | Stopped and not judged: the check gave two new servers only a dead coordinator's address | | | |
| 5 | 4 | SQLite | Those of run 1, with two cuts and one kill | 1,118 | 153,782 | 19: 24 sessions stood through a cut |
| 6 | 4 | SQLite | Run 5's seed and first three faults | 475 | 64,191 | 20 |
| 7 | 2 | PostgreSQL | Four servers go wrong in a takeover; a deposed primary; one that spares its probes | 1,140 | 157,728 | 19: four wrong tokens, see below |
| 8 | 2 | PostgreSQL | A deposed primary, and a killed one | 334 | 42,425 | 20 |
| 9 | 2 | SQLite | A cell cut, and frozen | 246 | 36,442 | 20 |

Runs 1 to 3 had ff680ba1, though processes that restarted late in 1 and 2 had the first fix below. Runs 4 and 5 had the first two fixes, and 6 and 7 all three. Runs 8 and 9 had cf0f7d53, where a node's reads share a proof of the primary.
Four cells were two firms of twelve servers and eight coordinators, which is enough for a lone steward and for reading only the neighbours.
In runs 2 and 7 a script outside the project made a server answer with another firm's model. Its first wrong batch spared its probe, or else all did.
In run 7 the server that spared its probes changed a token in four sessions. Provenance names it for each, and all four were shown before its dispute, which came after 1.7 s. The guarantees allow that.

`no_lawyer_goes_back_to_the_queue`, which [had failed twice](check-faults.md), held in that scene with its rule unchanged. So its known issue is gone.

## A server shed its dispute

The server that spared its probes was in dispute after 0.7 s. It stayed barred through a restart together with its cell's coordinators, and through one with its notes erased.
Then it was frozen, and a new server with other settings started on its host. That was taken for it, and got its number and its dispute.
The faulty one woke, found its number taken, restarted, **was given a clean number, and scored again** until a second check caught it. That no token was wrong was luck.

| Option | Verdict |
| --- | --- |
| Give a number in dispute only to the same settings | An edit of the settings, or a new container, would shed it |
| Refuse whoever's disk says that it is accused | Identical replicas share a disk, so no sound one could restart |
| Put the new number in dispute too | Several coordinators allot at once, and the operator would have two to settle |
| **Give it no number until the dispute is settled** | Chosen. It is known by its former number, or by its first mark, which the tenure has kept |

The neighbour stays barred too, since nothing shows that it is another machine. Run 7 played the scene again, and the faulty server stayed out.
**What is left** is a successor that starts while the server in dispute still runs. It looks just like a second replica on that host, which [is meant to serve](servers-come-and-go.md). It has a known issue and a test.

## A cut-off cell kept its sessions

The cut left a cell's coordinators their store and nothing else. The manual says that their sessions move after about 3 s. In run 1 that took 9 s, and in runs 4 and 5 one cut of 16 s moved none.
A coordinator gives way once some witness has vouched for the firm in enough rounds. In a lone cell the witness is a neighbour. Here both neighbours were cut, so only other cells could vouch. There were three faults:

- Such a witness gained 0.375 in a round and lost 1. So it had to vouch in 73% of the rounds, where a neighbour needs half. It now counts alike both ways. **That alone was not enough:** run 5 had it.
- An echo vouches for 0.4 s, and on a crowded machine most are older. Now a coordinator with no link at all to a firm takes any witness that has one.
- A tally falls to -8 while nobody vouches, and took 32 rounds to reach a verdict from there. Below zero, another cell's word now counts in full.

The first two each have a test in `test_ownership.py` that failed without the change, and the second's limit of 24 rounds holds the third. That late echoes were the cause in run 5 is inferred from the code and the logs.
In run 6 the cell gave way after about 4 s. The load average was nearer 80 than 160 then, so that one run proves little. In run 9 the longest pause was still 8.9 s, and the manual's 3 s were never seen.

## Not run

Timing between users, a cell cut off from the store as well (`enbanc chaos --faults cells` does that), wrong state that has crossed to another cell, Transformers models, separate machines, and lost unflushed writes.
No rule, limit or workload of an existing fault test was changed.
