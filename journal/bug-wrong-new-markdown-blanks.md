# A Markdown blank took other text with it

**Found by** a tester of 0.3.0, a model.

**How it showed.** The blank `<Title>` in a file with any `</title>` dropped all later clauses, and so did an `<iframe>` with no end. `<S>` struck them out. `[Tenant]: ____` and one-word footnotes vanished. None was remarked on.

**Cause.** A tag was real if its name was closed anywhere. The other lines are link definitions to CommonMark.

**Fix.** `documents/blanks.py` pairs each end tag with one start tag, and takes neither a blank nor a footnote for a definition. An `<iframe>` with no end is closed at once. Other definitions, and anything else that swallows the end of the file, are remarked on.

**Test.** `test_mark_up_takes_no_visible_text_unremarked` in `tests/documents/test_left_out.py`.

**Cost.** Pairing alone took real tags for blanks: see `bug-leak-new-tags-taken-for-blanks.md`.

**Tried and dropped.** Nothing else was tried.

**Left open.** `[Tenant]: <Company>` is a link's definition to Markdown, and is left out with a remark. A blank such as `<code>`, in a file that also closes such a tag, is taken for the tag. Telling them apart was tried, and [undone](bug-leak-new-tags-taken-for-blanks.md). `test_a_blank_that_looks_like_mark_up_is_kept` is an expected failure.
