# WRONG-85: one bit in a row's header switched its checksums off

**Found by** a tester, a model, who flipped bits in a PostgreSQL without checksums of pages.

**How it showed.** A completed batch was served as `cancelled`, the check said that the store was whole, and every backup failed.

**Cause.** The bit lowered the row's count of columns, so the last ones read as NULL. Those are the checksums, and a NULL one counted as sound.

**Fix.** `row_checksum` is added with a default of 0. Such a row reads that, and so fails its checksum.

**Test.** `test_a_bit_that_flips_in_a_rows_header_is_seen_on_any_postgres`. The tester's script passes.

**Cost.** None was measured. It is part of the migration to schema 8.
