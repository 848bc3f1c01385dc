# Saying why a draft was slow

**The problem.** A model that played the operator froze one firm for 87% of the time. The status said that no firm set the pace, since it compared the medians of servers' answers, which leave stalls out on purpose.
It also added a server's own forecast of its backlog to those, and so reported 54 s that nobody had waited. Sessions kept no times at all.

**The design (f500291).** Measure what sessions wait for, and not how parts behave. A session's next token is owed by some firms, which the table of answers already shows.
A timer reads that between steps. Each session's share is its account, and the sums are the status, so the two cannot disagree. The servers' usual answers now only say what limits a firm that has been named.

| Choice | Passed over, untried | Why |
| --- | --- | --- |
| Samples | Timing each token, or each change of state | The step is not touched, and a session that stands is counted although nothing happens to it |
| A firm is blamed once half have answered | Always blaming the last | Someone is always last. With two slow firms it would hide one |
| A table of its own, with one read and one write a second for all sessions | Riding on the appends | The session that matters most stands and is then cancelled, so it makes no append. Nor can the last append hold its own delay |
| A trigger makes the row, and coordinators only update it | Coordinators insert | An insert can cross a deletion, unless it locks sessions against the commits. One more statement at the start would be one more round trip |
| Six firms by name | All firms | 61 bytes at most, even with an hour for each of 96 firms |

A coordinator that wakes from a freeze would put all of it to sessions that had long gone on elsewhere. So a former owner may add 5 s at most, and what nobody accounts for is shown as `moving`.
With one of two coordinators frozen for 9 s and the other then killed, four sessions' causes added up to their 26.2 s, of which 1.8 to 2.6 s were `moving`.

## Cost

`bench workday` with 100 lanes, three firms under the reference's conditions, one coordinator and SQLite, on a machine with a load of about 60 on 32 cores. The figures are the loop's processor time inside the two jobs, in ms a second.

| Sampler | Samples | Saving and logging | The whole loop |
| --- | --- | --- | --- |
| NumPy, ten times a second | 4.9 to 5.9 | 1.7 to 2.6 | 345 |
| One kernel, five times a second from 50 sessions on | 2.0 to 2.2 | 1.6 to 2.4 | 370 |

I had guessed 0.2 ms for a sample in NumPy. It was 0.55, and the kernel alone brought only 0.42: the rest of the gain is the lower rate. That leaves 0.4% of a core, or 1.1% of this loop's work.
It was not measured with 24 firms, where a session costs the loop much more and its account little more.

On PostgreSQL, 30,000 rows that were each updated twice took 254 bytes each with their indexes, or 294 with the largest account, when vacuumed every 1,000 rows. With no vacuum, 20,000 took 346 and 425. The session's own row grows by 8.
So MessagePack's five bytes for a time became three, exact up to 35 minutes. In the store's test, with 400 sessions open and a vacuum whenever PostgreSQL's defaults call for one, the largest account takes 223 to 254 bytes in all (five runs on PostgreSQL 15).
With no vacuum at all, the old form took 438 there, and 231 with 60 open. The new form was not measured so, and by arithmetic is still over 300: one statement rewrites every row of a page.

With the three bytes alone, twelve runs at a load of about 45 gave 276 to 294 ten times, 210 once, and 309 once, which fails the test. The index by time took 63 to 65 pages for 8,000 rows, about three times what its entries need: an update that moves a row adds an entry, and a page that has split gets no later ones.
It now holds only the minute, and PostgreSQL keeps equal keys once, so it takes 13 to 15 pages. That saves about 50 bytes a session, and was not measured with few sessions a minute. Both databases' plans still use it.
The spread that remains is mostly the table's own, 150 to 169 pages, and is untraced.

## What failed

- **A loop was called saturated at 95% of a processor.** A flooded gateway on the shared machine was then not named. Now a loop is saturated if it has work in every turn, which holds whatever share it gets.
- **Twelve sessions at `k` = 1,024 did not overload a link of 10 Mbit/s.** The test failed, and the accounts showed that the status was right: 82% of their time was rounds, and 10% that firm. The link is now 2 Mbit/s.
- **A sentence on open sessions** changed every second, so two reads of a session that stood differed. Only ended ones have it now.

With a load of 50 to 90, each of 24 faults was named in 1.1 to 4.8 s. One later run added these:

| Fault | Named after |
| --- | --- |
| A second drafter that is frozen, throttled, slowed or dead | 2.3, 6.4, 3.1 and 2.1 s |
| The store, under another program's heavy transactions | 2.1 s |
| A coordinator, under a storm of TLS handshakes | 3.3 s |
| Either drafter at 300 µs a token, with prompts of about 1,000 tokens one after another | Not in 10 s |
| A twin, under a storm of `worker status` requests | Not in 10 s |

The drafters were indeed overloaded, as the next section shows. It was not established whether the storm slowed the twin at all.

## An overloaded drafter

A drafter was late if it had sent nothing for 0.15 s. But it sizes its passes to stay short, so with a backlog of prompts it answers promptly and guesses for nobody.
Now each sample also looks up whether the sessions' next tokens have guesses. These are the shares of samples at which most had none, over 7 s with three firms, for the first and second drafter:

| Their passes, and a token | One session | Four | Twelve, of 1,000-token prompts and 20 tokens |
| --- | --- | --- | --- |
| 6 and 20 ms, 3 and 0 µs | 0.01, 0.09 | 0, 0.03 | 0.02, 0 |
| 6 and 20 ms, 300 µs | 0.04, 0.19 | 0, 0.08 | 1, 1 |
| 20 and 60 ms, 10 and 0 µs | 0.06, 1 | 0, 0.97 | 0, 0.24 |
| 100 and 200 ms, 0 | 1, 1 | 1, 1 | 0.73, 0.98 |

Of the ten that are over a third, the old rule named one. In the test, the overloaded drafters were named after 1.0 and 1.3 s.
With 100 sessions the look-up took 0.56 ms in NumPy, and takes 0.23 ms as a kernel, five times a second. Remembering a brief takes 0.1 µs. A drafter that is called in line pays neither.

At 500 µs a token the second drafter was not named, and rightly: it skips prompts that would take it over 0.5 s.

## The link between twins

No session waits for that link, so no account could show it. The sender already times each parcel for its window, less the wait for the receiver's pass. It now reports a link on which some parcel was over 0.2 s old for 2 of the last 4 s, or that is down.
A frozen twin looks the same from there, so the status blames the link only if both servers are well. It gives no direction, since acknowledgements come back the other way.

With 32 sessions on 2 Gbit/s, a link that was overloaded by prompts, closed for 87% of the time, or cut was named after 5.6, 4.3 and 4.6 s. Two earlier forms of that test were wrong and the status right: eight sessions send no state, and 32 with drafts fill 1 Gbit/s by themselves.
Only acknowledged parcels count, so a link on which one takes much over 2 s is named off and on.

On three firms of `large-models` with 60 sessions, 60 looks in about 45 s named neither a drafter nor a link.

## Mute servers

[With 480 servers](five-times.md#not-run) working ones were called mute. The status now takes the best of the coordinators' views. A resting link is no witness either way, or its agreed silence would vouch for a server that stalls.
That is tested on scripted statuses and on one real link, and not at that size.

## Sessions that stand

[In a deadlock](contracts-fault-check.md) nothing was named, since a prompt that is being read blames nobody. Now a coordinator counts the sessions whose next token each firm has owed for 5 s,
and the status names the firm unless its servers' counts show that it is reading. That is tested on scripted statuses, and not on the deadlock itself.

## Paused

A session used to be paused when it had stood for 2 s, whatever the firms were doing. That rule is gone, so a firm that reads a contract or a lost server's sessions is busy, and not absent.
One pass of over 2 s still looked like a hang: at 1.5 ms a token, a prompt of 3,500 showed as paused. Now the server says when it is in a pass that it expected to be long, for up to three times that forecast.
A longer timeout for all would have delayed the naming of every hang. A text that is read again shows its progress once the reading firm has owed its token for 1 s, which a twin's copy never causes.

Three older faults had one cause: each place decided for itself which firms were silent.

| Fault | Now |
| --- | --- |
| [The report believed idle coordinators](bugs/operations/wrong-new-status-believes-idle-coordinators.md) | It takes the list by which its gateway pauses and refuses |
| [A hung firm went unnamed for a new roster](bugs/coordinators/wrong-new-hung-firm-unnamed-for-new-roster.md) | A server's debt to any roster counts for all, and that coordinator is a witness for all |
| [A stream named another coordinator's firm](bugs/api/wrong-new-two-cuts-name-one-firm.md) | It knows its owner from the look in the store that a quiet stream gets anyway |
