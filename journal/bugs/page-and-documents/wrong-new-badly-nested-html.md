# Markdown with badly nested HTML lost visible words, and kept unseen ones

**Found by** the model that [fixed unseen text](leak-new-redactions.md), by comparing random files with Chromium.

**How it showed.** Of 2,000 random mixtures of 15 kinds of tag, mostly badly nested, 296 had other words than Chromium shows.

**Cause.** The reader mended the nesting itself, and followed only some of HTML's rules for that.

**Fix.** Lexbor, through `selectolax`, builds the tree as a browser does, and the reader only walks it. None of the 2,000 differs now.

**Test.** The two cases with a stray `<td>` in `test_markdown_is_read_as_a_browser_shows_it`, in `tests/documents/test_unseen.py`. The old reader gives other words for both.

**Cost.** One more dependency, of 8 MB. As in a browser, each formatting tag that is never closed opens again in every later paragraph: 2,000 different ones took 35 s. Only commands on a user's own machine read Markdown.

**Tried and dropped.** Nothing else was tried.

A tester, a model, then showed that `<iframe />` or `<textarea />` made the rest of the file raw text, so that comments and hidden words were sent. Such tags are now closed at once, and a frame's content is left out. Those cases of the same test failed before.
