# LEAK-41: "Legal & General" went out as "Legal and General"

**Found by** a tester (a model), who read what a firm's back end scored.

**Causes.** A match with more words than its term is dropped if they are all ordinary, and "&" was not counted as a word. Once that was mended, the script showed a second cause: a detected "Legal & General Ltd" had no short form, since both words are generic.

**Fix.** An ampersand counts as a word, and a company that has one is also known without its legal form.

**Tests.** `tests/gateway/masking/test_ampersands.py`.

**Cost.** Beside such a company, the same words in plain prose are hidden too.
