# Clause numbers went back after "Set numbering value"

**Found by** a tester of 0.3.0, a model.

**How it showed.** With clause 2.5 set by hand, the list read 2.5, 2.6, 2., 2.5. LibreOffice gives 2.5, 2.6, 3., 3.1.

**Cause.** A `startOverride` was applied at every restart of its level, and that of the level above waited for that level's next paragraph.

**Fix.** It applies once, and uses up those of the levels above. A restart takes the level's own start, as in steps 3 and 8 of [MS-DOC] 2.4.6.4. This reverses the reading of ECMA-376 in [the yardstick's entry](wrong-10-yardstick.md). Where the values of other levels would change the numbers, there is a remark.

**Test.** `test_a_numbering_value_is_set_once`.

**Cost.** Word was not at hand. Ten of twelve sequences agree with LibreOffice. In the other two, a list sets 7 and 5 for two levels: we give 7.5 where it gives 7.1, or 1.5 at the start of a file.

**Tried and dropped.** Nothing else was tried.
