# WRONG-92: a closing delimiter hid that a row was short

**Found by** a tester, a model, who attacked the fix of [WRONG-83](wrong-83-short-rows.md).

**How it showed.** A Markdown row that lacked its first cell sent the client's name as the prompt. So did half a row in a file whose lines end in a comma.

**Cause.** The nothing after the last delimiter filled the last titled column.

**Fix.** It is not counted in a short row.

**Test.** Two cases of `test_no_column_or_line_is_guessed`.

**Cost and limit.** Such a row is refused with its line. Half a row that opens like an id, as in `12.3,Quill`, is still taken: see WRONG-83.
