# STOP-91: one bit in a row's key defeats the repair

**Found by** a tester, a model, who flipped 158 single bits in a PostgreSQL without checksums of pages. **Partly fixed, and then [ended with the refusal of such a server](../../page-checksums.md).**

**How it showed.** A result's id became one that no row has. The repair named it as lost and advised `--write-off`, which erased the batch's result file. When it became its neighbour's instead, every repair failed with "could not create unique index".

**Cause.** The repair gave the damaged row an entry in the inventory, under its false id. And it rebuilds a table's indexes before it removes such a row.

**Fix.** A row that fails its checksum gets no entry. The tester's script for that case passes. It has no test of its own.

**Open.** No fix was tried for the neighbour's id, for lack of time. The row must go before its index is rebuilt, while nothing can be looked up through that index. `test_a_key_that_flips_into_its_neighbours_is_repaired` is expected to fail. The damage is named and nothing is served wrongly, but it takes a restore.
