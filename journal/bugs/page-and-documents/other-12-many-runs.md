# OTHER-12: a Word file within both limits was refused as too long

**Found by** the privacy tester, a model.

**How it showed.** 490,000 characters with a run for each word and space passed the reader's 200 MiB.

**Cause.** Each run kept its own copy of its formatting.

**Fix.** Runs share equal formatting as the file is parsed, and its look is worked out once.

**Test.** `test_a_file_with_a_run_for_each_word_and_space_is_read_up_to_the_limit` in `tests/documents/test_word_layout.py`, which failed without the fix.

**Cost.** The reader's limits on memory and time remain. A file with several settings that each differ in every run, or a run for each letter, may still pass them.

**Runs that all differ.** With 196,000 runs of as many colours, the reader took 542 MiB, of which 25 are the uncompressed file. Formats now also share their equal settings, only the first 20,000 formats and looks are remembered, and equal texts are shared and keep no attributes. That file takes 186 MiB. `test_a_file_whose_runs_all_differ_is_read_up_to_the_limit` failed before.

**Tried and dropped.** Forgetting all formats after each 10,000: a file that cycles through 12,000 went from 138 to 224 MiB beside the file itself, and would have been refused. It now takes 86 MiB in all.

**Cost of that.** A tester, a model, put 175,000 runs of one format after 21,000 other formats. At a load of about 150 that took 20 s where it had taken 11 to 14, and so met the time limit twice. It was not tried on an idle machine.
