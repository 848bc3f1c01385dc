# LOSS-33: a wrong date erased the history, and three days were two

**Found by** two models that tested 988ffa1c.

**How it showed.** After 75 s on next month's date, no moment could be restored and no backup was taken. With right clocks, a moment 2.5 days old was refused.

**Cause.** A backup expired when one clock called it old. But a moment needs the backup before it.

**Fix.** Each node notes where its log stood, and ages those marks by the monotonic clock, in `ages.json`. Nodes tell each other the place that is old enough. A backup goes once a sound successor lies before that place; one function decides so for both kinds of archive.
A backup from the future goes if a sound one's log leads past it, which costs no history. If it is the only one, the status says that no further backup can be taken.

**Not taken.** The median of the nodes' clocks fails when they share a wrong time server.

**Tests.** `test_a_wrong_date_costs_no_history_and_hides_no_moment`, with every node's clock wrong. `test_backups_go_by_age_and_by_size_but_the_last_stays` had the wrong value for a backup whose successor is young, and was corrected.

**Cost.** Deleted text stays up to a third longer, since three full days need the backup before them. Downtime delays expiry, and nothing expires by age in the first period after the upgrade.
