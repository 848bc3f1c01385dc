# WRONG-83: `enbanc batch` took half a row, or a closing line, for a row

**Found by** testers, who are models. It is the rest of [WRONG-72](wrong-72-typed-sheets.md), whose fix had been eased to accept short rows.

**How it showed.** A prompt was wrapped without quotes, or a row lacked its id. The client's name or the matter's label went out as a prompt. Under a sheet of one column, so did a chat's closing line.

**Cause.** A short row was always taken to lack its last cells.

**Fix.** A short row passes only if its prompt is plainly in place: first, or after an id that has a digit and no space. Two rows that open with their prompts are refused if together they make just one. In one column, an unquoted line after a blank one is refused once other rows have had none between them.

**Test.** `test_no_column_or_line_is_guessed`.

**Cost.** Some sound files that leave out their last commas, or have an empty row in their only column, are refused with the line to mend.

**Still open.** A closing line right under a single column, or after its only prompt, is byte for byte a file with one more prompt. So is a wrapped row whose second half looks like an id, as in `100,Quill`. No rule can refuse those and accept the sound files. One case of that test is expected to fail.
