# Reading what a reader sees

`enbanc train` learnt a Word file's hidden note, and the model then wrote it into a clause. It also fused words across page breaks and `<br>`, lost
`<Company Name>`, and refused Strict files. All came from one habit: collecting the text nodes that a library offers, and listing exceptions.

**Word.** python-docx opens every related part, so one image link to `../NULL` stops it, and it knows only the transitional namespace. It also does not
resolve styles, through which text can be hidden. The reader now opens just the body and the styles, compares names without their namespace, and walks the
tree as Word lays it out. Where a paragraph style and a character style both hide a run, the standard makes it visible again. We keep it hidden, since
a wrong guess that way loses a few words and the other way leaks them.

**Markdown.** It is rendered to HTML and then read as a page, so Markdown tables, HTML tables and hidden elements need one rule each. A list of real
HTML names cannot tell a blank from a tag, because `<Address>`, `<Title>` and `<a sum>` are all real names. A tag counts as mark-up only if the file closes
it, it sets an attribute, or it is one of the few that are never closed.

Struck-out words are left out in both. A reader sees them, but reads them as deleted, and "shall ~~not~~ pay" is the worst thing to learn wrongly.
White text is still read: telling it from a heading on a dark ground needs the shading of every enclosing cell and style.

The tests build their files by hand. No file saved by Word itself was at hand to try.
