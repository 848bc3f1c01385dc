# WRONG-64: `enbanc batch` sent a Markdown fence as a prompt

A model found it among generated variants of a sheet, while fixing WRONG-44.

**How it showed.** A sheet that was copied from a chat with its fence sent the closing fence to the firms. A plain list sent both fences.

**Cause.** A fence is a valid row of one cell.

**Fix.** A fence that ends a sheet, or surrounds a whole list, is left out. Any other fence that is not closed within its prompt is refused, since the text around it may be no prompt. A document with a sheet's header row needs `--split`, as one with a table does.

**Tests.** tests/client/test_prompt_files.py.

**Cost.** No prompt of a list can hold half of a fenced block.
