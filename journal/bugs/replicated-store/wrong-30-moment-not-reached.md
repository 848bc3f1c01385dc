# WRONG-30: `restore --at` named a moment that it had not reached

**Found by** a model that tested 988ffa1c.

**How it showed.** After the primary's clock had been ten minutes fast for 4 s, a restore had 1 of 11 drafts "as of" the moment asked for.

**Cause.** PostgreSQL stops at the first commit with a later stamp, and the command printed its own argument.

**Fix.** The restore names the stamp of its last commit. If that is over 3 s from the target, it reads every commit's stamp with `pg_waldump`, and replays to the place of the latest one that is not after the target.
Where a clock passed through the same moment twice, either may be taken.

**Test.** `test_a_wrong_date_costs_no_history_and_hides_no_moment`.

**Cost.** A moment at which the store was stopped also makes it read the whole log.
