# LEAK-82: a mistyped Hide was dropped if its line also had a proper one

**Found by** a tester, a model, who attacked the fix of LEAK-79.

**How it showed.** A line with `hide` and `alsoHide` failed, and its matter's next line sent the second term (4 of 4).

**Cause.** A line's Hides counted as read if `"hide":` came only once.

**Fix.** Anything in a mask that is not understood may be a Hide, and so may a second field that looks like one. Either bars the matter's later lines.

**Test.** Four cases of `test_a_mistyped_hide_bars_later_lines_and_prose_does_not`. The tester's script passes.

**Cost.** Any mistyped mask bars its matter's later lines.
