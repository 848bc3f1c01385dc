# WRONG-19: a search missed words, and matched a template's

**Found by** the clients and page testers, both models.

**How it showed.** `majeure—` and `「契約」` found nothing, "Soren" did not find "Søren", and "assistant" matched every instructed draft.

**Cause.** Punctuation was a short fixed list, a stroke is no accent to Unicode, and a search read the rendered template.

**Fix.** All of Unicode's punctuation around a word is dropped, but for signs such as % and §. Stroked letters fold as they do for masking, and the migration has those sessions indexed again. A search reads the messages.

**Test.** The last four tests of `tests/gateway/test_search.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
