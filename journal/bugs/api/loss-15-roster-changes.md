# LOSS-15: of two roster changes at once, one was lost

**Found by** the operator and record testers, both models. A second operator tester, also a model, showed the repeated write and `retire`.

**How it showed.** Both edits got 201, and a removed firm kept its seat. A write whose answer was lost was sent again over a colleague's later `remove` or `retention forever`. `retire` beside a change made an older roster current, or gave 500.

**Cause.** The check was an earlier read, and the write had no condition. On PostgreSQL a condition on other rows also needs a lock.

**Fix.** `Database.transact` runs several statements as one, with guards, under an advisory lock that has a statement of its own. An adoption names the count of adoptions that it was worked out from, and the request keeps that plan when its handler runs again. `retire` takes the same lock. The first roster says `replaces: none`. The retention period is replaced only if unchanged, and lists the ids of its latest changes. Precedents' limits are checked under a lock.

**Test.** In `tests/gateway/test_directory_races.py`: `test_a_roster_edit_that_is_overtaken_is_refused`, `test_a_change_that_was_given_up_on_cannot_land_over_a_later_one` and `test_a_change_whose_answer_was_lost_is_not_made_again_over_a_later_one`, which failed without the fix. `tests/store/test_races.py` races two nodes on both databases, and `tests/store/test_transactions.py` freezes a node inside a transaction. The tester's script for the repeated write waits for bytes that have changed, so it was run with `COMMIT` and the new document's first bytes in their place.

**Cost.** A frozen node can now hold a lock on PostgreSQL, until the server undoes its transaction after 5 to 15 s.

**Tried and dropped.** A plain compare-and-set in a loop stopped the late write, but made a change again after its own lost answer.
