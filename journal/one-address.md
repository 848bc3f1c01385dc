# One address for a firm

## The problem

In 0.3.0 a worker dialled a fixed list, with one entry for each coordinator. A model that played the operator found what that costs:

- A new coordinator was idle until every firm had edited a file and restarted.
- Two firms behind one balanced address stopped the service, 0 tokens in 20 s, since each reached a different coordinator.
- A firm with only a proxy could not join, and a name's second address was never tried.
- A link that died behind a relay was dialled again after 30 s.

A worker needs a link to *every* coordinator, and TLS must stay mutual from end to end. So whatever stands between can read only the TLS greeting.

## How to reach one coordinator among several

| Option | For | Against |
| --- | --- | --- |
| Coordinators splice calls that are meant for another | Any balancer works, in one dial | Every byte of most links passes through a second Python process, and its crash cuts the others' links |
| A front with a table from SNI to address | Exact | An edit at every front for each coordinator. No use to a firm behind a plain balancer |
| Routing by ALPN | The SNI stays the one name | Python sets ALPN for a whole context. Workers of 0.3.0 cannot use it, while they can dial `d.link.example.org` |
| **A front that looks the SNI up in DNS** | Exact, and names no coordinator | Anybody can reach port 8401 of any host in the domain |
| **Dialling again until the right one answers** | Works through any balancer that does not pin a client | About N dials for the last of N |

Only the last two were built, and they are one mechanism. The worker always asks by SNI, and takes whoever answers if it lacks that one. A front that routes makes the first dial succeed.
Two dials in four go without the label, for a firewall that admits only the listed name.

A balancer that picks at random among six hides a given one from 26 dials 0.9% of the time. That is how many the ordinary back-off makes in 10 s, and with 24 firms one would be late in a fifth
of additions. So a dial that reached the wrong coordinator, which proves the path, is repeated four times as often. These figures are arithmetic.

## Who is at the other end

My first plan was to read the name from the certificate and hang up before `Hello`. But two coordinators may share a certificate and differ by `name`.
So the coordinator says who it is, and `Hello` carries two more fields:

- `linked`, the coordinators that the worker has. Without it a stray dial would replace a working link that had been quiet for a second, and every text would go again.
- `process`, a random number. Two dials that arrive together both lack the name, and the second would be told that another server has its number.

That also ended [the false complaint about two spellings](bugs/servers/other-new-coordinator-listed-twice.md), which comparing addresses could not.

## Whom to name

Only the living are named, by the same count of heartbeats that moves sessions. The registry keeps the dead for a minute, in which every server would draw for them at the survivors.
A list that is stale is worse than none, since it would hide a coordinator that has returned. So one that has not read the store for 2 s says that it does not know, and the worker goes back to dialling everything.

The worker saves what it learns, or a restart after the last listed coordinator had retired would strand it. It keeps to its list for any coordinator that the list has led to:
otherwise it would go around a firm's relay whenever that failed. The lab's workers turn discovery off behind the link emulator for a like reason, since a slow start could let one bypass its conditions.

## A dead link, or a busy coordinator

0.3.0 told them apart by the kernel's acknowledgements, which a relay forges. Going back to a plain 4 s would bring back [the snapshots sent to an overloaded coordinator](ownership.md#overload-looks-like-death).
Now the worker dials again after 4 s and keeps the old link meanwhile. A busy coordinator completes no handshake before it has spoken on the old link, so a new link that answers first proves the old one dead.
It needs nothing of the coordinator, so it works with 0.3.0's too. Behind a relay the server was out of use for 4.0 s, where it had been 30.

## Libraries

- **python-socks 3.2.2** was the first choice for `CONNECT`. It reads the proxy's reply with one `read`. With a reply in two packets it left `Via: x` in the tunnel, where TLS would meet it. It also dials the proxy itself.
  h11 parses the reply instead, and the tests' proxy always answers in two parts.
- **aiohappyeyeballs**, which aiohttp already brings, races the addresses. asyncpg takes no socket, and an IP address in place of the name would break `verify-full` and `.pgpass`, so it is given a stand-in for the event loop whose `create_connection` races.
- **aiohttp** quotes a proxy's whole URL in its errors, which sign-in logs. So the password goes in a header.

## Back-off

A doubling back-off reaches its cap within seconds, and then adds that cap to every outage. A tenth of the outage so far leaves a short one at the old five dials a second, and cuts ten minutes of them from 3,000 to under 420.

## Measured

[The last section](#the-waits) has the waits. The first run of the upgrade gave 38 s for the operator's restart, since the test had left out the manual's `enbanc compile`. With it, 1.8 and 2.6 s.

That store was small. With 100,000 sessions in PostgreSQL the migration took 34 s, 22 of them in one join that walked all of an index for each session. Giving the join the index's first column left 16 to 17 s,
most of it in reading and decoding every session's request. So the 15 s that were the goal hold up to some 80,000 sessions, on a machine with a load of 25.

When a front's machine vanished, lawyers waited 1.2 s if only its coordinator's links went through it, and 4.3 s if the survivor's did. Sending each link through its own coordinator's machine would make it the former always. That is not built.

## What a check found

A model that wrote none of this ran three firms: behind tinyproxy with a password, behind HAProxy (round robin, then least connections), and through the front. Each figure is of one run.
An added coordinator had sessions 2.3 to 3.3 s after it listened. When a front's machine vanished, streams waited for up to 7.7 s: the proxy picked the dead address, and a route had one dial at a time, of 5 s.
A dial that hangs now gets another beside it each second, and the longest such wait was 5.0 s. A front that is frozen, and so still accepts, cost 7.3 s before and after: each dial is a draw, and one coordinator needs a link to every firm.

## The waits

`./run test -m '' -n 0 -rP tests/firms` runs six stand-in firms with one server each and eight lawyers, in network namespaces on one shared 32-core machine, with a small SQLite store.

| Event | Longest wait for text in three runs, s |
| --- | --- |
| The operator restarts, from 0.3.0 | 2.6 |
| A firm restarts its only server | 2.6 |
| A coordinator is added or retired | 0.2. The new one has sessions 0.9 s after it listens |
| A front is killed | 1.3 |
| The machine of a front and a coordinator vanishes | 4.3 |

With one firm behind a proxy, a vanished front took 5.0 s and a frozen one 7.3 s, in one run with three firms.

The migration adds to the restart, and grows with the store. For 100,000 sessions of 1,200 tokens on one PostgreSQL, `open_store` took 17 s on that machine.
