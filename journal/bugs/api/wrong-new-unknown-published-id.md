# `--published` ignored a wrong or withdrawn id

**Found by** the clients tester, a model.

**How it showed.** `enbanc generate --published ID` drafted without the precedent, said nothing and exited with 0.

**Cause.** [An earlier fix](../page-and-documents/stop-new-many-published-precedents.md) passed over a 404 while matching a file with the listed precedents. The id that the user named went through the same function.

**Fix.** Only a listed precedent is passed over.

**Test.** `test_a_precedent_that_is_not_published_starts_no_draft`, which failed without the fix.

**Cost.** None.

**Tried and failed.** Nothing.
