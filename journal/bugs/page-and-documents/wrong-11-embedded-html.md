# WRONG-11 again: Markdown with embedded HTML was misread in five ways

**Found by** a tester of the fixes for 0.3.0, a model.

**How it showed.** An item inside `<del>` took no number. With end tags left out, a hidden item swallowed the later ones. A bare `<ol reversed>` was sent as text. White text, and a word that a style sheet strikes out, were sent with no remark.

**Cause.** The reader knew no implied end tags and no colours, and took struck-out elements for absent ones.

**Fix.** It has all three. A style sheet that could hide text is remarked on, and so is front matter, which could be a clause between two rules.

**Test.** Seven more cases of `test_markdown`, and `test_markdown_says_where_it_may_differ_from_what_is_shown`. They failed without the fix, but for white text on a dark ground.

**Cost.** Style sheets are still not applied.

**Tried and dropped.** Nothing else was tried.
