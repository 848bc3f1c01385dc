# LEAK-45: `generate --file` sent Markdown's comments

**Found.** A tester (a model) read a file's front matter, comments and struck-out words at a firm.

**Cause.** `--file` decoded the bytes, whatever the suffix.

**Fix.** It reads `.md` and `.docx` files as `--precedent` and `enbanc batch` do, through one function.

**Tests.** `test_one_prompt_in_markdown_loses_what_its_reader_does_not_see`.

**Cost.** Markdown's own marks can now be sent only through standard input or another suffix.
