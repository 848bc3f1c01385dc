# LOSS-42: a backup gave a damaged value a new checksum

A model that was testing 0.4.0 found it.

**How it showed.** One flipped bit in a matter's Hides was backed up with exit status 0. A repair from that backup then sent the term to the firms.

**Cause.** Copies never compared the source's checksum.

**Fix.** Every copy reads through `Table.select`, and a value that fails counts as lost.

**Test.** `test_a_changed_value_is_neither_served_nor_copied_nor_dropped_without_a_sound_copy` and `test_a_bit_that_flips_in_postgres_is_neither_served_nor_copied` in tests/store/test_damaged_stores.py.
