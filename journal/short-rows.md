# Every short row is refused

Bugs: LEAK-95 and WRONG-83. It replaces the fixes of [WRONG-83](bugs/batches/wrong-83-short-rows.md) and [WRONG-92](bugs/batches/wrong-92-closing-delimiter.md).

**The problem.** `enbanc batch` let a row leave out its last cells, and guessed whether a short row was sound, shifted or half of one. A tester, a model, got a client's name sent to the firms as a prompt in two more ways: lines that end in two commas, and an unquoted address with two line breaks. Half a row that opens like an id, as in `12.3,Quill`, was known to pass.

| Rule | Verdict |
| --- | --- |
| Discount any number of closing commas, and join any number of lines | Not built. It is the third such patch, and leaves `12.3,Quill` |
| Skip short rows, and run the others | Not built. A break in the last cell leaves the upper half whole, with its text cut |
| **Refuse the sheet at its first short row** | Chosen |

**Why it is enough.** A break parts a row of N cells into halves that have N + 1 cells together. With two columns or more, one half is short, wherever the break falls.

**A wrong guess.** [WRONG-72's fix](bugs/batches/wrong-72-typed-sheets.md) tried this rule and gave it up, since it refused typed files that leave out their last commas. That refusal costs a minute and names the line. The guesses that replaced it caused three more bugs.

**Cost and limit.** Those typed files are refused again. Spreadsheets write every cell. A sheet of one column has no short rows: a closing line right under its prompts is byte for byte one more prompt, so the manual says that every line there is one, and the test that was expected to fail on it is gone.

**Tests.** `test_a_row_with_a_line_break_anywhere_is_refused` puts two breaks at every pair of places, in each order of three columns, with up to two closing commas.

Three sound sheets were also saved again in 134 ways, with other delimiters, encodings, titles and empty rows. This rule refused none, and no wrong cell became a prompt.
