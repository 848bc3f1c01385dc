# Takeovers that back off

## The problem

With one firm on a thin link, one crash led to 2,300 takeovers of 100 sessions and no tokens. The heir's pings waited behind the texts that it was sending, so it took itself for cut off and handed everything to the idle one, which did the same.
Sending texts in parts removes that cause. But any move is work that can look like trouble, so the circle itself had to go too.

## Options

[An earlier patience](ownership.md#overload-looks-like-death) grew with every loss, and punished real faults: 97 sessions stood for a freeze of 9 s. So a rule must fire on a sign that real faults do not give.

| Option | Why not |
| --- | --- |
| An heir waits longer the higher a session's epoch is | It needs no memory, but a long session that has outlived real faults would wait for ever |
| Nobody complains for some seconds after a takeover | It delays every second fault, and no fixed time suits every link |
| **One that handed on what it had just taken, and gets sessions back, keeps them** | Chosen. The wait starts at 8 s and grows fourfold, so it soon outlasts whatever the move causes |

A firm that has lost its seat ends the wait, since staying cannot help then. So a real cut during a wait costs `link_timeout_s` and no more.

On an overloaded machine, coordinators also took each other for dead. A judge that has itself fallen behind three times in 20 s would be no better an owner, so it allows 4 s. One or two lapses do not count:
coordinators that are frozen in turn must still be replaced in 1 s.

## Measured

On real processes, with only this change applied to 0.3.0, in one run each on a shared machine:

| Scene | 0.3.0 | With it |
| --- | --- | --- |
| The thin link: 100 sessions of 10,000 tokens, 4 Mbit/s, one coordinator killed | 2,300 takeovers and 0 tokens/s, as reported | 400 takeovers and then 1,050 tokens/s, as before the fault. The longest pause was 39 s |
| 30 sessions for 90 s. Each of three coordinators is stopped for 1 to 2 s about every 4 s | 262 takeovers, 580 tokens/s, longest pause 2.7 s | 61, 608 and 2.1 s |

With texts in parts as well, the thin link gave no takeover but the dead one's, and a longest pause of 2 s.

These are the real `Diagnosis` and `Succession` on a simulated clock, in `tests/coordinator/test_ownership.py`, with each rule turned off for the comparison.

| Scene | Moves of each session without | With |
| --- | --- | --- |
| For 10 minutes, whoever takes sessions seems cut off for 5 s, 25 s, 100 s or for good | 320 each | 2, 4, 6 and 8 |
| The same, seeming slow, with two coordinators | 266 each | 2, 4, 6 and 8 |
| For 5 minutes, each of three stands still for 1 to 2 s about every 4 s | 57 | 1.1 |

My first version of the scene showed no circle even without the rule. The dead one's sessions had been shared among all heirs, so none was idle to vouch for the firm. The circle needs one heir to take everything, as when the other has only just restarted.
