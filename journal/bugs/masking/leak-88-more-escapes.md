# LEAK-88: more kinds of escape disguised a hidden term

**Found by** a model that followed a lead on [LEAK-68's fix](leak-68-escapes.md).

**How it showed.** `M%FCller`, `B%2526Q` and `Soci\u00e9t\u00e9` stayed readable though their terms were hidden. It was shown in the matcher.

**Cause.** Only HTML's escapes and a link's UTF-8 were read, and only once.

**Fix.** A lone byte reads as Windows-1252, and the escapes of JSON and `\xe9` count too. A text is unescaped until none is left, up to four times.

**Test.** `test_it_is_hidden_where_html_or_a_link_escapes_it`.

**Cost and limit.** More texts are searched twice, such as those with a Windows path. Other encodings, such as Base64 or a mail's `=FC`, are not read.
