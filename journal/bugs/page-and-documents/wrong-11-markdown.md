# WRONG-11: Markdown moved clause numbers, and kept a struck-out word

**Found by** the privacy tester, a model.

**How it showed.** A struck-out item's number went to the next heading or item, `<li value="5">` was read as 1, and a "not" with `line-through` stayed.

**Cause.** A number waited for words past the end of its item, and HTML's other ways to number and to strike were not read.

**Fix.** A label belongs to its list's open item. `value`, `type`, `reversed` and `list-style` are followed, and `line-through` strikes. A reversed list with no `start` is counted upwards, with a remark.

**Test.** Nine new cases of `test_markdown` in `tests/documents/test_documents.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
