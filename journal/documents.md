# Reading what a reader sees

`enbanc train` learnt a Word file's hidden note, and the model then wrote it into a clause. It also fused words across page breaks and `<br>`, lost
`<Company Name>`, and refused Strict files. All came from one habit: collecting the text nodes that a library offers, and listing exceptions.

**Word.** python-docx opens every related part, so one image link to `../NULL` stops it, and it knows only the transitional namespace. It also does not
resolve styles, through which text can be hidden. The reader now opens only the parts that it needs, compares names without their namespace, and walks the
tree as Word lays it out. Where a paragraph style and a character style both hide a run, the standard makes it visible again. We keep it hidden, since
a wrong guess that way loses a few words and the other way leaks them.

**Markdown.** It is rendered to HTML and then read as a page, so Markdown tables, HTML tables and hidden elements need one rule each. A list of real
HTML names cannot tell a blank from a tag, because `<Address>`, `<Title>` and `<a sum>` are all real names. A tag counts as mark-up only if the file closes
it, it sets an attribute, or it is one of the few that are never closed.

Struck-out words are left out in both. A reader sees them, but reads them as deleted, and "shall ~~not~~ pay" is the worst thing to learn wrongly.
White text is left out unless its run, paragraph, cell, table or page has any shading, or it is in a text box. A white heading over a picture is lost so, with a remark.

## Everything that a run may hold

That reader still passed over what it did not know, in silence. "Uptime ≥ 99%" lost its sign, "The Tenant [may not] sublet" its drop-down, "$5,000¹" became
"$5,0001", and clauses lost their numbers. So we went through the content models of a body, a paragraph and a run in ECMA-376, and gave each element
one of two outcomes: it is read as Word shows it, or it raises a remark that the page, the API and the commands pass on. Where something unreadable
stands inside a sentence, U+FFFD holds its place, since a gap that closes up reads as a whole sentence.

| Option | Why, or why not |
| --- | --- |
| Convert with LibreOffice | Not tried as the product: it is hundreds of megabytes on every gateway, and says nothing of what it drops. It is the yardstick below |
| Mammoth | It makes HTML lists, not Word's labels. We use only its table of symbol fonts. num2words spells "ARTICLE ONE" |
| Our own walk | Chosen. Names lose their namespaces once, when a part is parsed |

We compared with LibreOffice 7.4.7. The reader was written from the standard and tried on 65 files (Mammoth's tests, and docassemble's base and demo). It was then run on 104 others:
court forms, wills and client letters from six docassemble packages, and the test files of python-docx and docx-revisions. None is committed.

| On the 104 files | 5b9b6e0 | First run | After one fix (52cfc44) |
| --- | --- | --- | --- |
| Numbered paragraphs that begin as in LibreOffice's text export, of 394 | 21 | 394 | 394 |
| Files with exactly the letters and digits of LibreOffice's PDF | 65 | 73 | 77 |

The fix was for a wrong guess: that the `Fallback` of `AlternateContent` says the same as its `Choice`. Some programs leave it empty, and four files lost a text box.
Each of the other 27 files has a remark. The differences that we traced were headers and footers, words in pictures and charts, tracked deletions, white spacer text,
`DATE` fields that LibreOffice brings up to date, and words that the PDF breaks at a line's end. We did not trace every one.

Real files use few of numbering's rules, so we also generated 40 files of 50 items, with random formats, starts, skipped levels, shared definitions and restarts.
1,670 of 2,000 labels agreed. The differences had two causes, in both of which we keep to our reading of the standard: that LibreOffice ignores `isLgl`, and it applies a lower level's
`startOverride` once and not at each restart. Without those two features, and with new seeds, all 2,000 agreed.

Word itself was not at hand. So these are unconfirmed: `LISTNUM`, that a hidden item is counted, and that notes and text boxes count their lists apart from the body.
`AUTONUM` and the built-in `LISTNUM` lists are remarked on and not guessed, since a wrong clause number is worse than a visible gap.

## What is read from Word, case by case

| In Word | In the text |
| --- | --- |
| Automatic numbers and bullets, with restarts, legal numbering and `LISTNUM` | `1.1`, `(a)`, `ARTICLE IV`, `•` |
| Characters in Symbol, Wingdings and Webdings | Their Unicode forms: `≥ 99%`, `5 μg` |
| Superscripts and subscripts | `$5,000¹`, `CO₂`, `4th`. Where Unicode has no small letter, `Fee_(gross)` |
| Cross-references, other fields and content controls | The value that was last saved. A date is not brought up to date |
| Drop-downs and check boxes | The chosen entry, and `☒` or `☐` |
| Empty form fields, underlined gaps and ruled tabs | `_____` |
| Text formatted in all capitals | Capitals. Small capitals stay as they were typed |
| Equations | One line: `P=((a+b)/2)(1+r)ⁿ` |
| Phonetic guides | In brackets after their word |
| Tabs and line breaks, in any colour | A space. In an upload and with `--precedent`, a line break beside a link or an email stays, so that masking can follow it, except in paragraphs with which a published precedent starts |

These get a remark:

| In Word | What happens |
| --- | --- |
| Tracked changes | They are accepted |
| Hidden and struck-out text, and white text with no shading behind it | Left out. Words that white text parts stay apart. Hidden and struck-out text leaves no gap, but struck-out words keep two whole figures apart: `year 1~~ or ~~250` stays two, while `20~~23 or 20~~24` and `£5~~ (five)~~,000` are one. A table's style counts only in the cells that it shades |
| Text with no fill, or a wholly transparent one | Left out, as hidden text |
| White or unfilled text with an outline, shadow, glow or relief | **Read**, since the effect may show it |
| A black highlight over the automatic colour, on a gradient, pattern or translucent fill. A plain colour over a style's white or empty text fill | **Read**, since the letters may show |
| A numbering value that is set for several levels at once | Each applies at the first paragraph of its own level, unless a lower level came first. Word may differ |
| Text with the colour of its highlight, shading or text box, such as a redaction in black | Left out. Nearly black counts as black. Text in the automatic colour on black *shading* is read, since Word shows it in white |
| Comments, headers, footers and watermarks | Left out |
| Pictures, charts, SmartArt, ink, embedded objects and inserted files | Left out |
| A symbol of another font, or a field with no saved value, such as `AUTONUM` or `EQ` | `�` stands in its place |
| Numbers in Hebrew, Arabic, Korean or kana lists, and other rare styles | Given as 1, 2, 3 |
| Tables | Each cell becomes a paragraph, row by row |
| Text boxes and WordArt | They follow the paragraph to which they are anchored |
| Footnotes and endnotes | Their marks stay in place, and they follow the text. **Notes to the draft are sent too** |

Bold, italics, indents, borders and other colours are dropped without a remark. Text is read if a shape or picture only covers it, or if it is in
a text box with no plain fill, which may lie over anything. Footnotes that restart on each page are numbered straight through.
An upload can be 10 MB, with 2,000,000 characters of text. A `.doc` file, or one with a password, is refused.
