# Markdown is a stated subset

**Problem.** The reader tried to tell what a viewer shows. It rendered Markdown to HTML, built a browser's tree, ran a part of CSS's cascade and judged colours: 597 lines, and five known misreadings.
Each fix brought another, and one had no right answer, since it depended on the viewer. Blanks such as `<Company Name>` were [told from tags](bugs/page-and-documents/wrong-new-markdown-blanks.md) by a list of usual words.

**Options.** A library for CSS would parse and cascade, but leave the verdicts on colour to us, so none was tried. Refusing all HTML would refuse many ordinary files, which use it for tables, breaks and centring.

**Choice.** Read a list of tags, attributes and styles that cannot hide text, and refuse the rest with its line. Then only strikes, scripts and lists change the text, so no tree is needed, and the reader walks
the parser's tokens. That gives line numbers, leaves code spans alone, and drops the HTML parser as a dependency. A strike must end in the block where it began, since browsers differ by tag on one that does not.

Refusing every unused definition of a link was the first plan. A definition whose target looks like an address is no blank, so those pass, and only the others are refused.

**Measured** on the 939 distinct Markdown files of one Debian machine (its documentation, and the READMEs of Python's and Node's packages), against e57d2b1's reading:

| Result | Files | What they were |
| --- | --- | --- |
| The same text | 879 | Among them all 32 with a licence's name |
| Refused | 43 | 39 pages of Bootstrap's manual, which are web pages. Two with an unclosed tag, and two with styles |
| Another text | 17 | At the first difference in each, the old reading was wrong: 14 kept the backslash of `\<T>`, and three lost an email address or a table |

Borders were allowed after that run.

**Struck words in a figure.** `£5~~ (five)~~,000` read `£5 ,000`. Always closing up would bring back [`year 1250`](bugs/page-and-documents/wrong-new-gap-for-struck-text.md) for `year 1~~ or ~~250`.
So a gap stays only if what follows can begin a figure, which a comma, a point and `00` cannot. Either way it is a guess, so both readers now remark on struck words between digits.
