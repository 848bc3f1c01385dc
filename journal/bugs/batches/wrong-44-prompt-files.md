# WRONG-44: `enbanc batch` sent the wrong cells and lines

**Found.** A tester (a model) ran `--dry-run` on sheets with titles, and on documents with line breaks. Clients' names became prompts. `--instruct` passed without a chat template.

**Cause.** The header was the first physical line with the word "prompt". Documents were split after their lines had been joined.

**Fix.** `cli/prompt_sheets.py` picks, among parsed records, the one with most known titles. A tie, a sentence, or rows that do not fit are refused. A `.txt` file with a header is a sheet. Documents are split at their own lines, and tabs or a table need `--split`. `--instruct` asks `/v1/me` first.

Of 90 generated variants of two sheets, one was misread: see [WRONG-64](wrong-64-markdown-fence.md).

**Tests.** `tests/client/test_prompt_files.py`, `test_instructions_need_a_chat_template`.

**Cost.** Hard-wrapped Markdown now needs `--split paragraphs`.
