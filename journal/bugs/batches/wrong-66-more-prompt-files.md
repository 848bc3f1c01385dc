# WRONG-66: `enbanc batch` still misread common files

A model that was testing the fix for WRONG-64 found it.

**How it showed.** An unquoted comma cut a prompt, and made its rest the matter. A Markdown table, or tabs in Word, sent the column of clients. A heading split paragraphs into lines, and a chat's words around a fence became prompts.

**Cause.** Each kind of file had its own signs of columns, and a row could have surplus cells if they were empty.

**Fix.** All lists share one test for tables, tabs and header rows. A row is refused if it is wider than its header, or if its prompt seems to go on after a comma. A table's rule is no row. A lone title over wrapped paragraphs is refused, as is text outside a fence.

**Tests.** tests/client/test_prompt_files.py.

**Cost.** A Word file with a typed tab after each clause's number needs `--split`.

**Limits.** If a row leaves out its last cell and has an unquoted `1,000`, it looks like a sound row.
