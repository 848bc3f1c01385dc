# Two names for one SQLite file took different locks

**Found by** reading the code, by a model; the list of suspected bugs had it.

**How it showed.** A writer that reached the file by a symbolic link made its own `-lock` file. No loss was reproduced, but that lock is what keeps a checkpoint from racing another process's commit.

**Cause.** The path was made absolute, and not resolved.

**Fix.** It is resolved.

**Test.** `test_writers_take_turns_whatever_name_they_reach_the_file_by` in `tests/store/test_restores.py`, which failed without the fix.

**Cost.** None. Hard links remain unsafe, as they are for SQLite itself.

**Tried and dropped.** Nothing else was tried.
