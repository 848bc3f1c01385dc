# LEAK-48: another matter's release still uncovered a name

**Found by** a tester (a model), who attacked the fix of LEAK-29 in three ways.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A conversation quoted a matter twice | Every scope that a line had touched could release for it | Only its own matter can, or the request's own scope if the line has that |
| A released "Jane Roe" freed a masked "Roe" | Only whole terms were compared | A release is also compared by its first words, and by each word |
| An unmasked step joined two matters | They then passed for one line | Each scope of an unmasked source is a line of its own |

**Tests.** The first three of `tests/gateway/masking/test_lines.py`.

**Cost.** More releases turn into Hides where lines meet.
