# LEAK-6: a crash lost a matter's hidden term

**Found by** the record and privacy testers, both models.

**How it showed.** A gateway died after writing a session. The retry got 201, and the matter's next draft sent the term.

**Cause.** The terms were a second write, which a replay did not make.

**Fix.** The session and its matter's change are one transaction. It is guarded by the choices that the session was masked with; if they have changed, the session is masked again. That also covers a Hide that is made while a request is queued.

**Test.** `test_a_term_stays_hidden_until_she_releases_it` in `tests/store/test_choices.py`, which failed without the fix. It compares gateways with a simple model of her choices over seeded sequences of lost writes, lost answers, late writes, spellings, continuations and deletions, on both databases. The record tester's script cuts the link at the answer to the INSERT, which is now inside a transaction and so is undone; that script can no longer reach its case. With the cut moved to the answer to COMMIT, it reaches the case and shows no bug. A second model checked that copy: only its relay differs, and with the terms made a second write again it shows the bug.

**Cost.** One user's sessions that have a matter are written one at a time.

**Tried and dropped.** Nothing else was tried.
