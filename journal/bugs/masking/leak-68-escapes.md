# LEAK-68: a hidden term went out where HTML or a link escaped it

**Found by** a model that followed a lead on `Legal &amp; General`. It was shown in the matcher, and not on a cluster.

**How it showed.** `Legal &amp; General`, `O&#x27;Brien`, `M%C3%BCller` and `Project&nbsp;Heron` stayed readable though their terms were hidden.

**Cause.** An escape's letters and digits counted as part of the words.

**Fix.** A text with escapes is searched both as it is and as it reads. Unescaping in `plain` would have been shorter, but would change the stored key of a matter whose label has one.

**Test.** `test_it_is_hidden_where_html_or_a_link_escapes_it`.

**Cost and limit.** Such a text is searched twice, and whole again if an escape is near or after a change. Detection still reads the text as it is.
