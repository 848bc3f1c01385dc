# WRONG-10: the differences from LibreOffice

**Found by** [the comparison](../../documents.md) that came with the reader.

**How it showed.** 27 of 104 real files differed from LibreOffice's PDF, and 330 of 2,000 generated labels from its text.

**Cause.** A tester, a model, compared again on the 71 files that could be had by name: python-docx's, docx-revisions' and those of six docassemble packages.
The first comparison did not name its packages, so these are not exactly its files. 51 had the same letters and digits. In the other 20 the reader had nothing that the PDF lacked.

| Only in the PDF | Files | Which is wrong |
| --- | --- | --- |
| Headers and footers | 9 | Neither. They are left out, with a remark |
| The "1" of `SEQ CHAPTER \h \r 1` | 8 | The yardstick. `\h` hides the result |
| Tracked deletions | 2 | The yardstick, whose PDF prints them |
| Words in a chart and in SmartArt | 1 | Neither. They are left out, with a remark |

The labels differed for two reasons, and we hold the yardstick wrong in both. ECMA-376 has `isLgl` show every level in digits, and has `startOverride` apply at each restart. That rests on our reading of the standard: Word was not at hand.

**Fix.** None was needed. The three faults of the reader in this row have entries of their own.

**Test.** `tests/documents/test_word_numbering.py` holds the reader to those readings.

**Cost.** None.
