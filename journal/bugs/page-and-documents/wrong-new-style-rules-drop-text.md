# Style rules dropped visible text, and animations were slow

**Found by** a tester of the readers' fixes, a model.

**How it showed.** Text that fades in, and white text over a `::before` with a background, were left out. A rule under a wrapper that the file lacks drew no remark. A file of 130 KB of `@keyframes` took 14 s.

**Cause.** Keyframes were taken for selectors, pseudo-elements were ignored, and every rule was kept for every element that it reached.

**Fix.** A keyframe reaches every element, the background of `::before` or `::after` puts its element's in doubt, and any ignored rule is remarked on. Equal doubts are kept once, and each selector is looked up once.

**Test.** Three cases of `test_mark_up_takes_no_visible_text_unremarked`, and `test_many_animations_ask_no_more_of_an_element_than_one`, in `tests/documents/test_left_out.py`.

**Cost.** A keyframe that sets a colour keeps a redaction that is made by a class, with remarks. White text whose background comes from a rule under a missing wrapper is left out, with remarks.

**Tried and dropped.** Nothing else was tried.

**The missing wrapper.** A fix was built and undone: where the first part of a selector matched nothing, its background was put in doubt for the rest. `.page h1 {background: navy}` then kept a white heading. But `.dark p {background: navy}`, a theme that is not in use, brought back white text that no browser shows. The file does not say which wrapper a viewer adds, and sending hidden text is the worse error. That case is now in `test_a_rule_that_cannot_show_text_does_not_bring_it_back`, and `test_white_text_is_read_if_a_viewers_wrapper_gives_it_a_background` is an expected failure.
