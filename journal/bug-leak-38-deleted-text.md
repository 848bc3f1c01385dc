# LEAK-38: deleted text lingered (partly open)

**Found by** a reviewer (a model), who read the manual and the journal.

**How it showed.** Other gateways kept a deleted contract's tokens for an hour. So did every gateway after the operator's deletion, or that of a file.

**Cause.** Only the handler of her own deletion cleared a cache. A tombstone names no user, so no other gateway could tell whose to clear.

**Fix.** Each deletion first adds a tag of its user to one short document, which gateways read every 2 s. One that may have missed some drops everybody's tokens. A document for each user was considered, but each commit looks through that table.

**Test.** `test_every_gateway_forgets_her_texts_once_one_is_deleted`.

**Cost.** A deletion makes one more read and one more write.

**Open, and not attempted.** `postgres.damaged` and a failing archive's last backup keep deleted text with no bound. Either may be the only copy of confirmed commits, so a timer must not remove it. `test_a_damaged_copy_does_not_outlast_the_archive` shows the first.
