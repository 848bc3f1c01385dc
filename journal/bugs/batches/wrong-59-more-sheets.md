# WRONG-59: two more sheets sent their column of clients

**Found.** A tester (a model) attacked the fix of WRONG-44, with the title "Prompts" beside a date, and with a second table past row 100.

**Cause.** A title that covered every column passed for the header. Later rows were not looked at for headers.

**Fix.** "Prompts" with no other known title never chooses among columns. Any later row that is a different header is refused.

**Tests.** `test_no_column_or_line_is_guessed`.

**Cost.** A sheet with the titles "Client" and "Prompts" is refused until the second is "prompt".
