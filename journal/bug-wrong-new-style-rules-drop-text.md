# Style rules dropped visible text, and animations were slow

**Found by** a tester of the readers' fixes, a model.

**How it showed.** Text that fades in, and white text over a `::before` with a background, were left out. A rule under a wrapper that the file lacks drew no remark. A file of 130 KB of `@keyframes` took 14 s.

**Cause.** Keyframes were taken for selectors, pseudo-elements were ignored, and every rule was kept for every element that it reached.

**Fix.** A keyframe reaches every element, the background of `::before` or `::after` puts its element's in doubt, and any ignored rule is remarked on. Equal doubts are kept once, and each selector is looked up once.

**Test.** Three cases of `test_mark_up_takes_no_visible_text_unremarked`, and `test_many_animations_ask_no_more_of_an_element_than_one`, in `tests/documents/test_left_out.py`.

**Cost.** A keyframe that sets a colour keeps a redaction that is made by a class, with remarks. White text whose background comes from a rule under a missing wrapper is left out, with remarks.

**Tried and dropped.** Nothing else was tried.
