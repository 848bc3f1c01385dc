# A Markdown blank took other text with it

**Found by** a tester of 0.3.0, a model.

**How it showed.** The blank `<Title>` in a file with any `</title>` dropped all later clauses, and so did an `<iframe>` with no end. `<S>` struck them out. `[Tenant]: ____` and one-word footnotes vanished. None was remarked on.

**Cause.** A tag was real if its name was closed anywhere. The other lines are link definitions to CommonMark.

**Fix.** `documents/blanks.py` pairs each end tag with one start tag, and takes neither a blank nor a footnote for a definition. An `<iframe>` with no end is closed at once. Other definitions, and anything else that swallows the end of the file, are remarked on.

**Test.** `test_mark_up_takes_no_visible_text_unremarked` in `tests/documents/test_left_out.py`.

**Cost.** Pairing alone took real tags for blanks: see `bug-leak-new-tags-taken-for-blanks.md`.

**Tried and dropped.** Nothing else was tried.

**Left open at first.** `[Tenant]: <Company>` is a link's definition to Markdown, and was left out with a remark. A blank such as `<code>`, in a file that also closes such a tag, was taken for the tag. Telling them apart was tried, and [undone](leak-new-tags-taken-for-blanks.md).

**Narrowed.** They are now told apart where a wrong guess can show nothing hidden. A definition is kept if its address is one of eleven usual blanks and no title follows. `<code>` and five other tags need an end tag of their own if the file has no style sheet, so a real one that is never closed is read as a blank. Both cases of `test_a_blank_that_looks_like_mark_up_is_kept` failed before. None of 611 Markdown files from installed software and this manual reads differently. Other words may be hidden comments, and other tags are often left unclosed: `test_a_rarer_blank_that_looks_like_mark_up_is_kept` is an expected failure.

A tester, a model, then showed two leaks in that. As a blank, an unclosed `<section>`, or any of those tags alone on its line, no longer opened a block of HTML, so struck-out and hidden text below it was read. And a long hidden note was kept if `<date>` followed it. The change for those six tags is undone, so `<code>` is an expected failure again, and a label has at most three words. Four cases failed without that.

**Still open.** A `<section>` that the file never closes is a blank, as before, and struck-out paragraphs just below it are then read. A hidden note of up to three words is read if a usual blank follows it. Each is the price of keeping a blank of that form, and `test_unseen_text_beside_what_looks_like_a_blank_is_left_out` is an expected failure.
