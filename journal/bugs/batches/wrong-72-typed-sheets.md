# WRONG-72: `enbanc batch` misread sheets that were typed or pasted

**Found by** a tester, a model, who attacked the fix of WRONG-66.

**How it showed.** Half of an unquoted client's name became a prompt, as did a chat's last words. A prompt was cut under a header with spaces, and a table that was lined up with spaces was sent whole.

**Cause.** A row could lack cells, and only the prompt's cell was looked at for a comma of prose.

**Fix.** A lone cell after a blank line is refused, and no cell may end at a comma and a space. Under a header that has such commas itself, an unquoted prompt must be last, or be followed by one word that is not in lower case. Runs of spaces are a sign of columns.

**Test.** `test_no_column_or_line_is_guessed`.

**What failed.** Requiring every cell of each row refused sound files that leave out their last commas.

**Limits.** See [WRONG-83](wrong-83-short-rows.md).
