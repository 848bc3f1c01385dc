# WRONG-32: a write-off left an empty result file, or a file's text

A model that was testing 0.4.0 found it.

**How it showed.** A result file downloaded with 200 and no line. An input file's text stayed for good.

**Cause.** `write_off` only took those rows off the inventory.

**Fix.** `dependants.remove` deletes an input file by the ordinary path. A batch that lacks results loses its result files, and its sessions stay in her history.

**Test.** `test_a_written_off_result_takes_its_file_and_leaves_its_session` and `test_a_written_off_file_leaves_nothing` in tests/store/test_damaged_stores.py.
