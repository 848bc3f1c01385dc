# How little a firm can disclose

## The problem

At 34a7c3e a worker had no cap by default, and a follow-up or an audit could ask for a whole row of 32,000 scores. A cap was no
remedy: `max_entries = 64` failed 5 of 20 sessions of 2,700 tokens, and refused every audit of an `exact` session.

A follow-up could only ask for a longer list. That is the wrong question for most close calls. Two tokens are nearly tied, and some firm ranks one of them
far down, so its cut-off stays in that token's upper bound until the list is long enough to reach it. Asking for the token by name removes the term at once.

## Options tried

150,000 tokens of the 24 stand-ins each, at temperatures 0.7, 0.85 and 1, where follow-ups are commonest, in sessions of 250 tokens (5391e0e).
The variants are `disclosure.attempt` with the counts of names in `FOLLOW_UPS` changed.

| Cap | Longest list | Names | Followed up | Twice | Failed sessions, of 600 |
| --- | --- | --- | --- | --- | --- |
| 128 | 96 | never | 184 | 9 | 9 |
| 128 | 96 | from the second follow-up | 189 | 10 | 0 |
| **128** | **96** | **four in the first** | **189** | **0** | **0** |
| 64 | 48 | never | 181 | 28 | 28 |
| 64 | 48 | four in the first | 189 | 0 | 0 |
| 32 | 24 | the same | 197 | 0 | 0 |
| 16 | 12 | the same | 436 | 0 | 0 |
| 8 | 6 | the same | 1,686 | 25 | 25 |

So names remove the failures, and sending them with the first follow-up removes the second round trip. At the default, 10,006,200 tokens over eight temperatures
and four values of `top_p` needed 9,245 follow-ups, none twice, and failed no session (a907bdb; the table is in docs/study.md).

**A wrong guess:** we expected lists near 64 to be needed, and some second follow-ups in ten million tokens. On the stand-ins a cap of 16 went through
this small trial. We kept 128, since real models' rows may be flatter and a failed session costs more than the difference.

## Counting distinct tokens without a ledger for every node

The cap must hold over repeated questions, dropped and re-added drafts, and reconnections. A set for each node would put a Python object on the common path.
But all lists of one position are heads of one ranking, so their union is the longest, and only named tokens need remembering. Hence the split: three quarters for the list,
and a quarter for names, kept by the node's digest. A name that is already in the list costs nothing.

The back ends were not changed. A named token outside the list is read from a second call of `Model.score` for the whole row. In one profile of 1.4 million lists (cc98bb0) those calls
added 0.14 microseconds a list and the check for malformed lists 0.09, beside 7.6 for the model. Planning the cuts took 0.22 with the batch's spelling, so it became one kernel (5391e0e);
on the busy machine the whole worker then measured 5.8 to 8.4 microseconds a list, against 6.2 to 7.7 before any of this. Bytes a list stayed at 36.7.

What this does not do: a session is whatever terms the coordinator sends, so it can invent 250 sessions for one row. A budget for each prefix over all sessions would
stop that, but honest users share prefixes under different seeds, and their sessions would fail.

## Sessions with a plain K above the cap

A `renormalize` session with K = 1,024 that is open at the upgrade must finish with the same tokens, and later pass an audit.

| Option | Why not |
| --- | --- |
| Exempt sessions marked as old | The worker cannot check the mark, so the cap would bind only honest coordinators. |
| A period of grace after the upgrade | The same hole for a while, and old sessions could never be audited. |
| Pause until the firm raises its cap | The firm must give up the default for somebody else's session. |
| **Prove the token** | Chosen. |

Both plain reconstructions are functions of one firm's row alone. So the firm can apply one itself, and the winner is again a distributed top-1 query. The coordinator
needs one more number for each list, the missing mass, which also gives the dropped mass. The engine switches when a firm withholds a plain list, so the same path serves a firm that lowers its cap.
Four sessions with `k` 1,024 (three plain, one `exact`), begun under 34a7c3e, finished under c37c012 with the reference's tokens and passed audits, at 26 entries a position.

New sessions with such a K are still refused: this path scores every position twice, and `exact` is the better answer.

## A capped twin's list could shut out a whole row

The fault simulation once ended a session by blaming a firm that had a server with no cap, beside one with a cap of 8 (seed 2730, on 7730706). It did not recur in some 3,000 repeats: session ids are random, and they choose homes.

Reading the table's rule gave a cause. A cell kept the longest list of its level. A capped list is a head plus named tokens, so it can be as long as a row that has only a few tokens, and its cut-off then stayed in place of the row's zero.
The proof could fail at every level, and the session ended as `failed`. No token was wrong. A probe of the table found that state in three of some 3,000 other seeds, and a test of two firms with four tokens each then failed in the same way.
A cell now keeps the lowest cut-off. We cannot be sure that seed 2730 failed for this reason.

## The ten million tokens, by setting

The run of `enbanc study disclosure` that [the manual](../docs/study.md#does-the-cap-fail-sessions) sums up, recorded in d2c6142.

| Sessions | Tokens | Looped | Followed up | Twice | More often | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| top_p 0.5 | 300,600 | 31,081 | 1,496 | 0 | 0 | 0 |
| top_p 0.9 | 300,900 | 43,568 | 518 | 0 | 0 | 0 |
| top_p 0.99 | 300,900 | 58,259 | 241 | 0 | 0 | 0 |
| top_p 1 | 9,103,800 | 1,298,362 | 6,990 | 0 | 0 | 0 |
| Temperature 0 | 1,250,300 | 904,735 | 343 | 0 | 0 | 0 |
| Temperature 0.2 | 1,250,300 | 414,941 | 427 | 0 | 0 | 0 |
| Temperature 0.4 | 1,252,200 | 94,741 | 719 | 0 | 0 | 0 |
| Temperature 0.7 | 1,250,300 | 12,310 | 1,903 | 0 | 0 | 0 |
| Temperature 0.85 | 1,250,300 | 3,258 | 2,362 | 0 | 0 | 0 |
| Temperature 1 | 1,252,200 | 1,228 | 2,408 | 0 | 0 | 0 |
| Temperature 1.5 | 1,250,300 | 27 | 721 | 0 | 0 | 0 |
| Temperature 2 | 1,250,300 | 30 | 362 | 0 | 0 | 0 |
| Uneven weights | 1,979,000 | 220,832 | 3,282 | 0 | 0 | 0 |
| Equal weights | 8,027,200 | 1,210,438 | 5,963 | 0 | 0 | 0 |
| All | 10,006,200 | 1,431,270 | 9,245 | 0 | 0 | 0 |
