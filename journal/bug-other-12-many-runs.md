# OTHER-12: a Word file within both limits was refused as too long

**Found by** the privacy tester, a model.

**How it showed.** 490,000 characters with a run for each word and space passed the reader's 200 MiB.

**Cause.** Each run kept its own copy of its formatting.

**Fix.** Runs share equal formatting as the file is parsed, and its look is worked out once.

**Test.** `test_a_file_with_a_run_for_each_word_and_space_is_read_up_to_the_limit` in `tests/documents/test_word_layout.py`, which failed without the fix.

**Cost.** A file whose runs all differ can still pass the limit on memory, and is refused as too long. `test_a_file_whose_runs_all_differ_is_read_up_to_the_limit` is an expected failure.

**Tried and dropped.** Nothing else was tried.
