# LOSS-46: a repair deleted a damaged row before it had a copy

A model that was testing 0.4.0 found it.

**How it showed.** The deletion reached the standby, which had the only sound copy.

**Cause.** `values.clear` ran whether or not a copy had the row.

**Fix.** A damaged row goes only when a sound one is at hand, or with `--write-off`.

**Test.** `test_a_changed_value_is_neither_served_nor_copied_nor_dropped_without_a_sound_copy` in tests/store/test_damaged_stores.py.
