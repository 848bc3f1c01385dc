# LEAK-77 and OTHER-56: more mistyped Hides were dropped, and prose passed for one

**Found by** a tester, a model, who attacked the fix of LEAK-66.

**How it showed.** After a line with `"hides"`, no colon, a list as its `mask` or `"Matter"`, the next line sent the term. A failed line with "cowhide:" in its prompt barred its matter.

**Cause.** The search knew one spelling, and did not ask where the word stood.

**Fix.** The word must stand as a field's name, in any case or number. A list as `mask` counts too, and a misspelt `matter` is an unknown one.

**Tests.** `test_a_mistyped_hide_bars_later_lines_and_prose_does_not`, and two more cases of `test_a_hide_that_is_not_understood_bars_its_matters_lines`.

**What failed (LEAK-79).** The first form missed `mask_hide` and `alsoHide`, which a tester found. The word may now end a name, and that test has both.

**Limits.** A field with quite another name is not known as a Hide.
