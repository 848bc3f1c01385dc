# LEAK-38: deleted text lingered

**Found by** a reviewer (a model), who read the manual and the journal.

**How it showed.** Other gateways kept a deleted contract's tokens for an hour. So did every gateway after the operator's deletion, or that of a file.

**Cause.** Only the handler of her own deletion cleared a cache. A tombstone names no user, so no other gateway could tell whose to clear.

**Fix.** Each deletion first adds a tag of its user to one short document, which gateways read every 2 s. One that may have missed some drops everybody's tokens. A document for each user was considered, but each commit looks through that table.

**Test.** `test_every_gateway_forgets_her_texts_once_one_is_deleted`.

**Cost.** A deletion makes one more read and one more write.

## On the store's nodes

`postgres.damaged` and a failing archive's last backup kept deleted text with no bound. Either may be the only copy of confirmed commits, so no timer alone removes them.

The folder goes once it is `archive_days` old, the node's oldest backup is later, and the primary misses no rows. Backups are taken only of a store that was found whole.
A failing archive is emptied once a quorum of working ones have let its last backup expire. `tests/replica/test_lingering_text.py` has the tests.

**What stays,** because removing it would lose data: a folder with commits that the store lacks, and the last backup while most archives fail. An off-site place that is out of reach cannot be changed. The status names each.
