# WRONG-14: `up` with new weights seated a removed firm

**Found by** the operator tester, a model.

**How it showed.** After `rosters remove`, a start with other weights brought the firm back. With the weights of a retired roster it did not start.

**Cause.** New weights were put on the directory's first roster, not the store's current one.

**Fix.** They are put on the current roster, so its firms, models and tokenizer stay. Weights that give a retired roster are refused by name.

**Test.** `test_a_restart_keeps_an_admins_roster_and_outlives_her_first_key` in `tests/lab/test_up.py`. It failed without the fixes.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
