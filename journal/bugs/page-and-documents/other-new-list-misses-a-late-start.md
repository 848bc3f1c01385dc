# New: her list missed a start that landed late

**Found by** a third page tester, a model.

**How it showed.** A proxy delivered a start four seconds late, after her correction had broken it off. The page told her to look in her list, which stayed empty.

**Cause.** The list was read once, when the start was broken off. Its poll ran only for rows that were being written, and added none.

**Fix.** The poll also runs while any start of this tab has no known outcome, and then reloads the list when it finds a draft that is not in it.

**Test.** `test_a_start_that_lands_after_the_list_was_read_joins_it`, with and without a reload. Both failed without the fix.

**Cost.** A visible tab reads the list every five seconds until a press in that form settles the start. Meanwhile a new draft from anywhere takes the list back to its first page.
