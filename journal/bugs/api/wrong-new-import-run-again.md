# An import that was run again gave every lawyer two accounts

**Found by** the operator tester, a model, in the fix of [LOSS-22](loss-22-interrupted-import.md).

**How it showed.** The store stalled, `users import` got 504 and said to run it again. The second run listed the users before the first one's write landed, and both landed. Revoking the later row left the earlier key valid.

**Cause.** Only the command checked who existed, and a user's id came from her key, which is new in each run.

**Fix.** The command sends a `person` for each row, a hash of what it tells people apart by, and the id comes from that. Both writes then make the same user, in either order. A late one cannot add a key to a user who has had one revoked.

**Test.** `test_an_import_that_lands_after_it_was_run_again_makes_no_second_accounts` in `tests/gateway/test_directory_races.py`.

**Cost.** The route has one more optional field. After such a race she has two valid keys to one account, and both were printed. If the sheet gains her email between the two runs, the race still makes two accounts.

**Tried and dropped.** Considered and not built: refusing the second write, whose printed rows would then be void; and deriving her key from the admin key, which would let a revoked admin work it out.

**A leak that this caused.** A tester, a model, moved an email to another row between two racing runs. Bob's key then opened Alice's account, and so did any request that reused her `person`. The user that a `person` names must now have the request's name and firm, which is checked after the insert, in the same transaction. `test_nobody_gets_a_key_to_the_account_of_another_who_was_that_person` failed without it.
