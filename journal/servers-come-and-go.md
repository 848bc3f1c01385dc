# Servers come and go

**Problem.** A model that tried to run a firm's servers as replicas found five obstacles. A second server with the same settings was refused for its number. Twins needed a list, in order of number, at every server, and each dialled all the others.
There was no readiness route. After a clean SIGTERM the status called the server silent, exited with 1, and asked the *operator* to forget it. And a roll-out that one of two servers held went through, and halved the firm.

M is measured, on four cores of a machine that was otherwise overloaded, so only counts and processor time are to be trusted.

## Who is the same server?

A dispute is held against a number, and a number used to be the firm's word on which machine was meant. Without that word, a restart must not shed a dispute, and a newcomer must not inherit one.

| Option | Why not |
| --- | --- |
| A new number for each process | Every restart launders a dispute, and a crashed server never gets its place back |
| The lowest free number | The first newcomer inherits the dispute, and the faulty server gets the next number |
| A random name on the server's disk | A replica may have no disk, and a copied folder has the same name |
| Bar all newcomers while a disputed server is away | Safe, but the firm cannot replace the faulty machine without the operator |
| The host's name | A container gets another at each start |
| **Marks of where it runs** | Chosen |

A server has three *marks*, which are digests of its host with its settings, of its host, and of its kernel's boot id. Each includes the accelerators that `*_VISIBLE_DEVICES` name. The host outlasts a reboot, and the kernel outlasts a container.

1. A process takes the vacant number with which it shares most marks. Among equals, one in dispute comes first.
2. With none, it takes the lowest number that is not in dispute and was given up over 90 s ago, since an answer can be disputed for a minute.
3. From then on it is just a server with that number. So it rejoins while the store is away, and nothing after `Hello` had to change.

A number is vacant once no coordinator has heard its process for 1.5 s, which is less than a worker takes to start.
Each change is a conditional write of one server's tenure. One document for a firm would make sixty starting servers retry against each other, and would have needed a migration.

The number comes in `Allotted`, before `Hello`, and not in `Welcome` as was planned. That keeps a server with no number out of all other code.

**A fixed `server` stays.** It is the same path without step 1, the lab's names rely on it, and so do released settings. A released server with no such line had 0, so a tenure of number 0 that has no marks is anybody's own. Otherwise the upgrade would have ended its dispute.

### Wrong guesses

The existing tests of disputes, on real processes, found all three.

- **Marks would do for a server that restarts by itself.** Two servers on one host were in dispute, the operator trusted one, and it came back under the other's number. It now passes its number to its next process.
- **Only seated servers need their numbers kept.** A restarted server with a fixed number, barred and so never seated, was in no tenure. Another was given its number, was refused, and restarted for ever. A refused server's number is now reserved.
- **Three seconds are enough to wait.** A coordinator that has just started counts a dead one's last heartbeat for 3 s, so a killed process was still "heard", and its successor took the wrong number. Where a dispute is at stake it now waits for up to 10 s. That also delays a newcomer beside a running server in dispute, unless the coordinator that it asks has that one's link.

### Limits

- A faulty machine that changes its host's name *and* reboots is a new machine. So is one that is given another fixed number, as before.
- Identical servers on one host and accelerator are interchangeable. If several are down, the first to start takes the disputed number.
- A restored store may not know a disputed server. Its own disk then gives its number. With no disk either, it is a newcomer.
- A frozen server whose number went to a successor on its host restarts when it wakes.

## A clean stop, a loss and a replacement

A tenure says whether its server has `joined`, is `leaving`, has `left` or is `lost`. On SIGTERM a server says so, and waits up to a second after its drain to hear that the store knows.
A server is marked as lost once no coordinator has heard it for 5 s. At first any could do that, and at full size all 45 made each write at once. Now only the table's steward does. This replaces the gateways' own list of servers, which each read every second.

A lost server is *replaced* once its firm runs as many servers as it did with it. Two simpler rules were rejected:

| Option | Why not |
| --- | --- |
| A newcomer takes the lost number | The lost server may only be cut off, and a late dispute would hit the newcomer |
| Each server that joins ends one loss | Another server's restart would end the alert |

If a firm shrinks on purpose after a crash, the alert stays until it grows again or the operator forgets the server.
A stopped server's cap counts for ten more minutes, since a session that needs it would fail during a restart. It does not count in a hearing, or a firm that had halved would have no majority.

The list has at most 256 tenures a firm. In a simulated year in which a firm went from 20 servers to 60 and back daily, on new machines and with one stop in twenty a crash, no number reached 70.

**Measured.** Two firms went from three servers to six and back, all three stopping at once, under 80 lanes with four coordinators. The cluster split into two cells and merged again.

| Phase (M, once) | Tokens/s | Longest pause |
| --- | --- | --- |
| Three servers | 2,035 | 0.64 s |
| The 15 s after three more start | 2,407 | 0.56 s |
| Six | 3,065 and 3,147 | 0.42 s |
| The 12 s after SIGTERM | 1,915 | 0.58 s |
| Three again | 1,956 | 0.53 s |

All processes shared the four cores, so the gain of 1.55 times says little. With tokens nearly four times as dear and 100 lanes, sessions paused for 3 to 8 s with nothing changing, and for 5 s during the stop.
That run also showed the status calling servers silent, refused or half linked while the cells were redrawn. It now says nothing of a server for 10 s after it came or left, unless it is refused for a reason, and nothing of missing or new links meanwhile.

Three later runs had longest pauses of 0.93, 1.88 and 0.95 s in the 12 s after SIGTERM, and the last two showed no problem in any status. Their new servers had a read-only mount for an identity.
In the run with 1.88 s, output stayed at 40% afterwards as well. Another job was then allowed on the same cores, which is the likely cause, and that was not proved.

**A server that had just come was not checked.** The table of cells needs a write to the store to learn of it, and until then placement took it for another cell's, with no copies. So a dispute in an outage of the store was never found, and three tests timed out. In a lone cell it now has a share of 0 at once. With several cells it still waits for the table.

## Finding twins

`twins` now lists names, each of which may have many addresses. A server listens at the first that is its machine's and free, and learns who is at the others by asking. Coordinators say only which *numbers* it needs, so state still goes to no address that the firm did not name.
A server dials the address where a missing twin was last seen, and unknown ones. Only if that fails for a second does it ask at the others, each at most every 5 s. A list's order is the first guess, so a released list, or the lab's, needs no search.

Twins used to be the bits of one number, so only 0 to 62 could have any. A firm of sixty that replaces its servers passes that, so now every number that is given out can.

A server that is told of no cells keeps links to all. **Not built:** taking state from another cell. The new cell's coordinator does not know which server has the text, and no link to it exists, so the text is read again.

## Doubts cross cells through the store

A dispute was always stored. A failed probe's doubt travelled only on links, which was enough while every server had every coordinator. Now a server may take states, change cells, and share no link with their source.
So a coordinator saves each doubt that it hears in that server's tenure, which keeps the latest 64, and every coordinator passes it to its own servers. `test_a_doubt_reaches_the_twin_in_another_cell` fails without that.

**Not tried:** one epoch for each firm in place of the growing sets. A doubt arises at a server that may reach no store, so it would still need a name of its own until it had been counted.

## Resting links are gone

With over 96 links, a coordinator let the idle ones report a quarter as often. A cell has 72 to 96 links at 24 firms, where that never applied. At 96 firms it has about 288.
One idle coordinator with 288 hollow servers took 0.13 of a core with resting links and 0.18 without (M, three readings of 6 s each, all within 0.01). A link that carries work never rested, so a busy cell loses less, and that did not pay for an exception in every rule about silence.

## Roll-outs

A change to a model that fewer of a firm's servers hold is refused, unless the operator says `--shrink`. Counting, and not requiring every server, lets a firm start new servers with the new model beside its old ones.

## Changed fault tests

- `test_nothing_is_sent_to_a_stranger_at_a_twins_address`: the case of another firm is as before. In the other, the firm's own server 2 sat at the listed address of server 1, which is now in order. `test_nothing_is_sent_to_a_twin_that_the_settings_do_not_lead_to` replaces it.
- `test_two_machines_with_one_number…`, `test_a_second_server_with_the_same_number…` and the servers of `test_doubts.py` now say `server = 0`, which was the default.
- Gone with resting links: `test_resting.py`, `test_a_resting_server_is_excused_only_for_its_rest`, and the resting cases of two tests of mute servers. Their other cases stay.
- `test_a_server_that_vanishes_is_missed…` puts the server into the store as a coordinator would, since gateways no longer list it.
