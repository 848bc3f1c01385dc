# A lost server

All servers here take 60 µs a token, and there are 400 sessions. "Simulated" is the scheduler's simulator with three firms and two coordinators, and with a throwaway script
that kills, freezes or drains one server of every firm. It has no published precedents. Runs from different commits differ in what the lost server held.

## The problem

A busy firm keeps no [copies](homes.md#copies), so the others must read a lost server's sessions again. The [outside check](outside-check.md#with-homes-and-the-new-ownership) had 842 sessions that stood through
the second half of a fault. With four servers on `peak`, pauses were 3.3, 3.3 and 4.2 s against a limit of 4.

## The sum

| Workload | Servers | Tokens at one | Reading at each of the others |
| --- | --- | --- | --- |
| `peak` | 4 | 70,000 to 110,000 | 1.4 to 2.2 s |
| `workday` | 4 | 160,000 | 3.2 s |
| `workday` | 3 | 210,000 | 6.4 s |
| `workday` | 2 | 280,000 to 310,000 | 17 to 19 s |
| The same, when the other has only just restarted | 2 | 550,000 | 33 s |

A freeze adds a second before it can be told from a stall. I expected the order of reading to matter most. With two servers it hardly does: the old code paused 19.5 s for a sum of 16.6, and the new 16.3 for 17.6.

| What might shorten the sum | Why not |
| --- | --- |
| Copies kept in idle time | A busy server has none, since drafts fill whatever prompts leave. Two servers on `workday` read about 2.3 tokens for each of 5,000 written a second, a third of their time. Copies would double that, and add a seventh for the decided tokens. With four on `peak` they cost 14% of the speed. |
| Copies of the longest sessions only | A copy costs the same reading as it saves, and is paid whether or not a server fails. Not built. |
| Reading from 0.4 s into a stall | Every long stall would then cost three servers' time: about 13% by a sum. Not built. |
| Sending key-value caches to a twin | It is the real cure: about 1.3 GB a second for a model of eight billion parameters, on a firm's own network. The stand-ins have no state, so it would seem free and prove nothing. Not built. |

So the manual gives a bound in terms of the sum, and a session that has stood for 2 s names the firm (5ff83d5). The rest of this entry is about not reading more than the sum.

## Going back to the cache

A session remembers its former home until its new one has answered for it (d4c1133). That one rule serves a frozen server that wakes, a firm whose servers return in any order, and a
coordinator that takes a session over, which gets the former homes from the last token's provenance (13ae7f9, a539301). Waiting a moment for the rest of a returning firm would have needed a constant, and covered only one case.

I argued that going back is right even to a server that has restarted, since it has nothing else to read. Separate machines showed otherwise. With one server of every firm killed and back in about 2 s, six sessions paused for over 4 s, the longest 4.8:
one empty server took what three were about to finish. It also took sessions that had been read, and waited only for another firm. The simulator gave 4.4 and 5.2 s for that fault, and 2.9 and 2.8 once a restarted
server took only an equal share (766b63e). A server counts as restarted if its first answer has no measured time for a token.

## A firm that returns empty read everything twice

The outside checker found 1.07 million tokens read where the waiting sessions held 0.55 million, and a wait of 36 s for a sum of 14 (d412510, two servers, `workday`). It suspected false alarms.
The cause that we found was the price of a copy. A restarted server has timed no token, and the equal passes of a recovery never let it, so copies seemed free and each server read its twin's sessions too.
A lost text now gets no copy until it has been read once (857e555). With 24 firms the check then found 0.78 million tokens read, and the last session resumed after 28 s. That is still twice the sum, and the rest is untraced.

## The passes of a recovery

Urgency for each token let a long text lose to every short prompt, and running sessions paused too. A recovery now has passes of its own, which score only roots (6652d42). The texts are shared out longest first,
where a hash had done it; I did not measure that alone.

The longest pause for a freeze on `peak`, simulated, one figure for each seed:

| Design | Seconds |
| --- | --- |
| Equal shares, ordinary passes | 2.8, 3.3, 3.7, 4.4 |
| Recovery passes of 2.5 readings, which end once one pass can hold the rest | 4.8, 2.9, 2.8, 3.7 |
| Ordinary passes, and more patience with a firm that is recovering | 2.9, 3.2, 3.2, 4.4 |
| That patience, and passes of four readings until nothing waits | 2.5, 2.7, 2.6, 3.3 |
| The same once coordinators kept to spans (766b63e) | 2.7, 4.0, 2.7, 4.0 |
| Patience also for a server's own backlog | 3.0, 4.0, 2.6, 3.6, 3.2, 2.7 |
| And passes of three readings (b4e8d4f). Kept. | 2.8, 3.4, 2.6, 3.5 |

Each figure near 4 that I traced was a false alarm: an heir stalled, or its long passes looked like a freeze, and its own sessions were then read again too. With spans, a coordinator that had nothing at the lost server did not know of the recovery.

With no fault, 9 passes in 27,700 were a recovery's, and the slowest 1% was 23.4 and 24.7 against 23.7 and 24.6 without them.

## Draining

A leaving server stays while it stands in for homes that are still reading (c2b5de9). It cannot wait for its count of sessions to fall, since they are released together at the end. With two servers on `workday`, simulated,
that took 22 to 25 s, and no session paused over 1.6 s. First tokens waited up to 12 s.

## A home that neglects a session

An honest backlog cannot be told from a false one, so both get a harmless answer. After 5 s the session moves to a server where none waits, and the old home goes on as its copy. A session that has a copy only swaps the two,
or a reading of over 10 s would be thrown away for ever. A firm's only server is just named.

## On separate machines

These are single trials on 35 virtual machines, with 24 firms of four servers and six coordinators. The code was 13ae7f9 with the line of a539301, so before the last two changes above.

| Workload | Fault | Longest pause, s |
| --- | --- | --- |
| `peak` | One server killed | Under 1.2 |
| | One frozen, twice | 2.3, 2.3 |
| | One of every firm frozen | 3.1 |
| | One of every firm killed | **4.8**, as above |
| `workday` | One of every firm stopped with SIGTERM; the two that I looked at were serving again after 10 s | 2.1 |

On b4e8d4f, three firms ran on one machine that was far too busy, at 7 tokens a second and with pauses of 2.2 s before any fault. One server of each was killed, frozen and killed: 2.0, 3.5 and 3.1 s.

On 857e555, with `peak` on 17 machines, one server of every firm killed for 20 s paused sessions for 3.6 s. [The outside check](outside-check.md#four-servers-on-peak) has that run.
