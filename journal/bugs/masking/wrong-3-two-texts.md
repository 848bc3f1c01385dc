# WRONG-3: a masked session had two texts

**Found by** the privacy and clients testers, both models.

**How it showed.** "Party 1A" streamed as the client's name and an "A", and was stored as "Party 1A".

**Cause.** The "A" was held back as a possible "Address", and the label before it was revealed as if the text ended there.

**Fix.** What is released is read with the held text as its context. A label just before the held text waits too, so that the end of a session reads exactly as it was stored.

**Test.** `test_a_session_has_one_text_wherever_its_commits_fall` in `tests/gateway/masking/test_revealing.py`: a seeded property test of every cut, under both rules, against the reading of a whole session. It failed without the fix.

**Cost.** A label can be shown one token later. A draft that is cut off exactly after "Party 1A" reads as the name and "A", as it always did, on every route.

**Tried and dropped.** Holding back until no suffix could begin a label has no bound on a run of capitals.
