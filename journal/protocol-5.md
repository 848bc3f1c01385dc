# Protocol 5

One change for the move from 400 to 3,000 sessions, with no code for older peers. It has late probes, coarse lists and only changes downwards, and [the messages of cells and guided output](#what-cells-admission-and-guided-output-added).

Figures are **S**imulated, **M**easured or **E**stimated. Unless a table says otherwise, S is `peak` under `large-models` in `lab/sim`, with eight firms of four servers, six coordinators, a window of 16 s and seed 1. Bytes are scaled to 24 firms. Each is one run, and seeds differ by up to 1 token/s.

## No older peers

Version 4 grew by capabilities, so that firms and the operator could upgrade in any order. Each of the five had a path without it, which needed code, tests and a row in the manual, and cells could not have been one more. All of that is gone, with `without`, the doubts inside `Echo`, and the process number 0.

- **`discover = false` stays**, as a worker's own setting. The link emulator needs it, and so does a firm that allows only the addresses that it lists. The coordinator no longer knows of it.
- **Readiness.** The running coordinators cannot be changed. But they already name each firm that dials with another version, and a new server dials only once it has loaded and timed its model. So `enbanc status --upgrade` reads that sentence from the old gateway. It shows firms and not servers, since a refused server never says its number, and it cannot show that the model is the roster's.
- **Rejected:** new coordinators that wait on other ports. Firms would have to open their firewalls for one day, and the first would migrate the store under the old ones.

Six firms went from 15a38c7f with eight sessions open, behind fronts, a proxy and a balancer. The longest pause was at the operator's restart: 2.9 s, and 6.5 s on crowded cores (M).

## Late probes

[WRONG-35](bugs/servers/wrong-35-probes.md) gave each pass a probe in a call of its own, and the injected delays did not charge for it. It doubled a small real pass.
A probe in the pass's own batch proves nothing, since a back end may compute a batch in any order. So it goes at the end of the *next* batch, which also begins after the work that it vouches for.

- **Each answer vouches for the one before.** The head has one flag, `unproven`, and no number. A server with nothing else to do probes by itself and sends an empty answer.
- **An unproven answer is checked, guides drafts, and waits outside the table.** To everything that can change a token or blame a server, it is still on its way.
- **Parcels** for twins wait likewise, for all six probes in the next batch. Work that scores nothing, testimony and evaluations still end with a probe of their own.
- **One call for all coordinators.** A pass used to call the model once for each, and was charged once. It now makes one call, and every further one is charged as a pass. `read` still counts as a part of its pass.
- **A roster's bans** change the probes' lists. Those are noted once, and the offered digest vouches for them. `enbanc worker check` now rehearses a probe inside a batch.

| S | Slowest 1% | Median | First token, median | `single`, median |
| --- | --- | --- | --- | --- |
| Probes free, as the benchmarks had it | 20.4 | 23.8 | 0.34 s | 75 |
| In a call of their own, charged | 13.6 | 16.1 | 0.46 s | 38 |
| In the next batch, and at once if idle | | | | 62 |
| **The same, but waiting half a pass for a batch that usually comes so soon** | **19.8** | **22.9** | 0.46 s | **72** |

An earlier estimate had the charged probe at 16.8 against 21.0. It left out that most passes pack a parcel and so need all six probes, and that a second call is a second chance to stall.

Milliseconds of processor time for a pass of SmolLM2-135M-Instruct on one thread (M). Each is a median of 40 passes, in two turns on a busy machine. Every probe had the same bits in a batch as alone.

| Sessions, and tokens of each | At 988ffa1c | Now, with no probe | With its own call | In the next batch |
| --- | --- | --- | --- | --- |
| 1 of 100 | 8.5, 9.8 | 10.3, 9.9 | 22.1, 19.9 | 13.4, 12.5 |
| 1 of 1,500 | 11.7, 12.2 | 15.4, 12.9 | 26.1, 22.5 | 17.5, 14.4 |
| 16 of 100 | 31.4, 38.9 | 37.2, 36.3 | 47.9, 46.6 | 44.3, 41.9 |

That is 1.1 to 1.6 times 988ffa1c, about 1.35 in the mean, so **the floor of 1.2 is missed**. The probe's three tokens take 2 to 3 ms beside one session, since one core is bound by arithmetic there, and the pass itself has grown, presumably by [the digests](bugs/models/wrong-36-state-digests.md). A probe of one token would be cheaper, but would not test attention.

**The floor of 21 tokens/s is out of this change's reach** in the simulator: even free probes give 20.4. The pass's fixed time, drafts that lose and stalls are what is left.

**Rejected.**

- *Decide at once, and hold back the tokens.* No kernel would change. But a server that froze after its answer would hold its sessions, though a twin had scored them too, and its loss would reopen them at every firm.
- *File at once, and mark the cells.* A wrong list would contradict its sound twin's, and unseat both.

**What it costs.** A token is committed one pass later. Lockstep and audits, which cannot run ahead, take a pass and a probe for each round, as before.
In a test, the status then failed to name a firm behind a thin link, probably because all firms now owed something for most of a round. A firm that owes only a probe is now counted once no first list is missing. Sessions wait for that firm 46% of the time, and it is named from 33%.

## Coarse lists

A token cost about 1,850 bytes of upload, which at 70,000 tokens/s is over the 1 Gbit/s that the coordinators share. On six firms with links scaled to that load, the slowest 1% fell from 12.6 tokens/s to 2.2 (M).

- **Level 0** is the head of the first list, with each code rounded down. The proof adds to a rival's bound what rounding may have taken off, so a token is exactly what it was.
- **The server keeps the fine list.** One edit asks for it, and it goes with the next answer that vouches for it. Coarse and fine are heads of one ranking, so the cap holds.
- **Close calls** are asked for as soon as most of the weight has answered.
- **One seal** replaces a digest for each list. A slow answer names nodes that are gone, so the coordinator remembers the last 262,144 whose numbers were used again. An older answer is refused.
- **A checksum** makes any damage to an answer a refusal. Damaged work changes the seal.
- **Fine from the start:** coordinators with under 16 sessions, first tokens, penalties, plain reconstructions, audits, and checked sessions at the firm that is checked. So twins are compared to the last bit. Where a stand-in happens to repeat a coarse list, they are compared to its precision.

How often the coarse leader is wrong, on a recording of 24 stand-ins (M, 20,000 positions). A list's *reach* is the factor below the geometric mean of its best two at which it ends:

| Reach | 8 steps an octave: unproven, wrong leader | 16 steps |
| --- | --- | --- |
| 3 | 7.9%, 0.78% | 5.2%, 0.73% |
| 4 | 6.9%, 0.56% | 4.1%, 0.47% |
| 5 | 6.5%, 0.43% | 3.7%, 0.34% |
| 8 | 6.2%, 0.35% | 3.3%, 0.26% |

| S | Refined | Slowest 1% | Median | Bytes up |
| --- | --- | --- | --- | --- |
| Fine lists | | 19.8 | 22.9 | 2,020, by another count |
| Reach 3, 8 steps | 12% | 18.4 | 21.6 | 520 |
| Reach 5, 16 steps, no close calls | 3.0% | 19.0 | 22.2 | 585 |
| Reach 5, 16 steps | 7.0% | 19.1 | 22.5 | 588 |
| The same, asking with 60% of the weight missing | 9.4% | 19.3 | 22.5 | 602 |
| **Reach 3.5, 16 steps** | 7.2% | 18.7 | 22.2 | 527 |

Speed is lost by building on a wrong leader until its proof fails. Reach 5 loses least, but the simulator understates its bytes, since a recording has only a few candidates. Real lists of reach 5 have 4.5 entries and take 12.3 bytes, where fine ones have 10.3 and take 33.8. That would be about 875 bytes a token (E), over the floor of 800. So the reach is 3.5.

At reach 5, eight stand-ins had 6.3% of their tokens refined under `peak`'s settings, 5.7% at temperature 0.2, 6.7% at 1.3, and 5.9% with weights from 1 to 60. Follow-ups stayed at about 0.1% (M).

**Tried, and of no use.** Counting a part of the cut-off for tokens that a firm left out took wrong leaders only from 0.73% to 0.64%. Coding the gaps between ids by their logarithms saved 0.5 of an id's 13.4 bits.

**A fault that the tests found.** A session forgot its lost home once a root that the firm owed was decided. With coarse lists another firm's fine list often decides it, before the new home has read anything. Only a root with no list counts now.

**An older one, which the new schedules reached** (seed 3852). A session left an overdue home, for lack of room, to a twin with a lower cap that had already declined its root. That counted as an omission, and the firm was blamed. It now goes back, until the home is taken for hung.

**What stands in the way of 450 bytes.** An entry is 13 bits of id and 8 of code, and over half of the lists are for drafts that lose. A code for ids by frequency would take 9.5 bits, and refining only named tokens would save most of 90 bytes (E). Neither is built.

## Only changes downwards

Every batch repeated each slot's role and source, and spelled an edit as four numbers. Now only changed roles and sources go. Edits are Rice-coded columns, and leave out a node that the last edit made or acted on. That took 990 bytes a token to about 400 (S, without frames).

## On real processes

The full `peak` under `large-models`, on a quiet machine, in turn on seeds 7201 to 7203 (M). Both commits have late probes. None of 300 compared sessions differed from the reference.

| | Fine lists (751ab851) | Coarse lists and changes (1bd33f60) | Floor |
| --- | --- | --- | --- |
| Bytes up | 1,837, 1,892, 1,865 | 764, 764, 765 | 800 |
| Bytes down | 1,159, 1,159, 1,163 | 626, 623, 631 | 700 |
| Slowest 1% | 17.2, 18.4, 18.0 | 17.1, 16.8, 16.8 | 21 |
| Median | 20.0, 20.8, 20.6 | 19.3, 19.0, 19.2 | |
| Coordinators' cores for 10,000 tokens/s | 5.5, 5.3, 5.4 | 5.8, 5.9, 5.9 | 3 |

**The bytes cost 6 to 7% of the speed, where the simulator said 3 to 5%.** Nodes scored for a token rose from 2.0 to 2.1, and the workers' cores from 15.6 to 16.5. The two changes were not timed apart.
At 400 sessions the ingress is not short, so this pays only at a larger load, and `coarse_from` turns it off. [Later work](cheaper-coordinator.md) lets fine lists guide the drafts, which wins a part of that back.

The exactness study compared 240,000 tokens of three firms with the reference, and none differed.
Bytes and follow-ups were not measured on real networks, nor on a thin, distant link.

## What cells, admission and guided output added

These came later, within the same unreleased version. Each entry has the reasons.

| For | On a firm's link | It replaced |
| --- | --- | --- |
| [Cells](cells.md) | `Cell`: a table's version, this server's own coordinators and twins, and everyone's address in case its whole cell is lost | `Coordinators` |
| [Holdings](holdings.md) | A `Stock` in an answer, when what a server holds has changed. Urgencies only for the sessions that it works on | The head's `warm` and `elsewhere` |
| [Servers that come and go](servers-come-and-go.md) | `Apply` and `Allotted` before `Hello`, and `Leaving` | Numbers picked by the firm, resting links, and the limit of 63 twins |
| [One table of prefixes](one-table.md) | A ticket in a session's `Terms`, and in `Load` the sessions that lack room | `Lease` and `Claim` |
| [Guided output](guided-output.md) | A constraint's digest in `Terms`, and its automaton once for each mirror | Nothing |

Only the last can change a token. A root's digest covers all the terms and the seal covers every node's digest, so an answer under another constraint is refused with no new check.

Two guesses made here beforehand were wrong. The number was to come in `Welcome`, but a server must know it before its `Hello`. And a server was to hear only of its own cells' coordinators, which would strand it if they were all lost.

## Changed fault tests

- `test_six_firms_upgrade…` plays the new procedure from 15a38c7f, with the same limits. Three firms no longer restart, so that pause is no longer excused.
- `test_a_lone_server_that_goes_wrong…` asserted that no score was sent. Wrong lists are now sent, so it asserts that they were, and that they decide no token. The simulation has the same fault, and a build that awaits no probe fails it.
- `test_a_stall_moves_nothing` counted sessions that got any token. A stalled server's earlier lists may now decide one that awaited another firm's fine list, so it counts by the server that gave them.
- `test_copies_for_a_false_alarm…` passed only while one session of eight happened not to have ended. Its sessions are longer, and it checks that all still run.
- Gone with their code: the tests of capabilities, of texts and drains without them, of 0.3.0's workers in the outside check, and of store nodes beside one of 0.2.0.
