# Real Markdown tags were taken for blanks

**Found by** a tester of the readers' fixes, a model.

**How it showed.** A `<s>` that its cell ends, a `<del>` beside code or around a comment, and a script that writes a tag were read with their content. `[comment]: <TODO> (note)` was read, and so were comments below a footnote.

**Cause.** Tags were paired one to one, which browsers do not ask for. A footnote began a paragraph, which took in the lines below it.

**Fix.** A tag is real again if the file has any end tag of its spelling. Only `title`, `address` and `time` need one of their own. A footnote or blank that looks like a definition is a paragraph by itself.

**Test.** Cases of `test_mark_up_takes_no_visible_text_unremarked` in `tests/documents/test_left_out.py`.

**Cost.** `[Tenant]: <Name>` is taken for a definition again, with a remark. A blank such as `<quote>` is dropped again if the file has `</quote>`. Of 3,373 Word and Markdown files from Debian's sources and installed software, none now reads otherwise than before the pairing.

**Tried and dropped.** Nothing else was tried.
