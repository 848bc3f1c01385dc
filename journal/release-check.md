# Checking the release of 0.4.0

The tester is a model that did not write the code. It checked bca28454 on a 32-core machine that other runs shared, at load averages of 4 to 113. Each figure is from one run.

## The bugs' scripts

Of the 14 scripts for the bugs of 0.3.0, 13 passed. Of the 131 for earlier bugs, 124 passed. Bugs that have no script were not checked.
A script exits with 0 if its bug is gone, 1 if it shows, and 2 if it could not run.

The last column is from a later look, also by models, at 90555ad6 and the fixes that it names.

| Bug | Why its script did not pass | Then |
| --- | --- | --- |
| STOP-21 | After the coordinator's crashes on a loaded machine, writing fell below a quarter of its rate, and 100 sessions were moved 500 times as `slow`. | With no added load it exited 0. Busy loops brought the moves back: [another bug](bugs/coordinators/stop-new-idle-heir-seems-well.md), now fixed. It exits 0 with no move, also beside eight loops. |
| WRONG-18, a long prompt | It waits for `paused`, which no longer covers a firm that is reading. | It still exits 2. A copy exited 0 with half the prompt at twice the time a token, which is too short to be read in turns. |
| WRONG-18, a hung model | With a firm whose passes take 35 s, the session did not show `paused` in 120 s. | [A regression](bugs/servers/wrong-new-expected-hang.md), now fixed. The unchanged script exits 0. |
| LEAK-11 | It needs a request that waits for a place, and a session is now created at once as `queued`. | One copy exited 1 and another 0; see below. |
| LEAK-16 | Modules have moved. | A copy with the imports corrected exited 0: 128 tokens, with a cap of 128. |
| LEAK-10, STOP-9, OTHER-7 | A module has moved. | Copies with the import corrected exited 0. |

LEAK-11's first copy waits in `/v1/completions`. That request got 401, but the name that it released stayed released, so the copy exited 1. A preview showed that the release was saved on arrival, while the key was valid.
The second copy checks only what happens after the revocation. The waiting completion got 401 and was cancelled with no token, and a queued release did not undo a later Hide.
A session that got 201 before the revocation stays in the queue, and is written.

## Upgrading from e57d2b1

Three stand-in firms, two coordinators and a gateway ran on loopback from settings files, with eight streams open throughout, two of them masked.
The operator's steps 1, 2 and 5 to 7 were taken in order. One firm upgraded before the operator, one afterwards and one never.

| Longest gap in a stream, s | SQLite | Replicated |
| --- | --- | --- |
| Step 5: the primary, the next primary, the last standby | | 3.5, 3.0, 0.9 |
| Step 6 | 5.3 | 4.1 |
| A firm's only server upgrades | 6.9, 4.8 | 5.1, 5.4 |

On both stores:

- All 15 sessions had the tokens of `enbanc reference`, given their `rule`, and the nine unmasked ones its text. Each stream equalled its stored session, and finished sessions did not change.
- Hides and releases held: a matter's, a parent's, and a Hide after a release, made by a session that was then deleted.
- Three deleted sessions, one deleted while open, gave 404 and were not listed.
- `store check` found the store whole, a new backup succeeded, and 0.3.0 refused the new schema.

Not tried: systemd, HTTPS, step 4's settings, the Python client, Transformers models, standbys first, restoring either backup, and releases before 0.3.0.

## Installing

From a fresh clone with an empty cache, `./run demo` streamed its clause and printed its address after 159 s. `generate`, `status`, the page's address and OpenAI's client answered.
Installed from a wheel and from a git URL, three firms served a text that equalled the reference. pip 23.2 refuses `NAME @ git+file:///PATH`, and takes `git+file://localhost/PATH`.
