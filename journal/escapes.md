# Any escape may be there by chance

Bug: LEAK-94. It replaces the fixes of [LEAK-88](bugs/masking/leak-88-more-escapes.md) and [LEAK-91](bugs/masking/leak-91-false-escapes.md).

**The problem.** A tester, a model, hid four names and drafted from texts that one standard encoder had escaped. Three reached the firms. In `json.dumps` of `C:\clients\nestlé`, the first layer reads rightly, but only the last was searched, where `\n` had taken the name's first letter. And `\xc3\xa9` was read as two letters of Windows-1252. A mail's `=FC` was not read at all.

**How it was measured.** Four names stand in a Windows path and in a query. Each goes through every chain of one to three of ten standard encoders, which makes 4,440 texts.

| Readings that are searched | Texts that show the name |
| --- | --- |
| One layer of the sure kinds, and the last layer of all (before) | 2,882 |
| More kinds, and every layer | 1,419 |
| **More kinds, the first three layers and the last, and the last without each kind** | 0 |

**A wrong guess.** Searching every layer was the obvious fix. But one layer can hold a false escape beside a true one, as in `\nestl\xe9`, and a mail's wrapped line can cut an inner escape in two. No layer then has the name. Leaving out one kind at a time mends both, and needs no list of which kinds are sure. Every subset of the nine kinds would be 512 readings.

**Cost.** Processor time to hide 500 terms in 450,000 characters, on a busy machine:

| Text | Readings | Before | After |
| --- | --- | --- | --- |
| No escape | 0 | 0.12 s | 0.09 s |
| One `&amp;` | 1 | 0.12 s | 0.14 s |
| Nothing but escapes, of every kind and 16 layers deep | 13 | 0.4 s | 4.8 s |
| Every kind in the text, and in each term too | 13 | 3.5 s | 17 s |

The last took 61 s while a term had 13 readings too, so a term keeps two. The work ends when its request is abandoned.

**Limits.** A term is still missed if two kinds of false escape take its letters in a layer that has a true one, or if it lies deeper than 16 layers. Base64 is no escape.

**Tests.** `tests/gateway/masking/test_escapes.py` has those 4,440 texts.
