# A link took in the name below it, and the matter forgot that name

**Found by** a tester of the readers' fixes, a model.

**How it showed.** `https://www.example.com/`, a line break and `Zorbix Widgets Limited` became one `[Website 1]`. The matter's next draft sent `The zorbix account`. `Payment` and amounts went into the link too.

**Cause.** After a `/` a link took any next word, overlapping terms are merged, and a matter remembered only the merged text.

**Fix.** A link leaves its last line to a detected amount or name of several words that holds all that the link would take. A name of one word stays in the link, and the matter remembers it too. A capitalised word from the lists of contract words ends a link, unless its line ends there and another follows.

**Test.** `test_a_matter_remembers_a_name_on_the_line_below_a_link` in `tests/gateway/masking/test_masking.py`, and three cases of `test_a_link_does_not_take_in_the_prose_below_it` in `test_finding.py`.

**Cost.** If a wrapped link does end in a word such as `Payment`, the firms read that word. Other words below a `/` still go with the link.

**Tried and dropped.** Giving a name of one word its own placeholder, which parted `rooms/` from `Kestrel` in a real link.

**With punctuation.** Another tester, a model, showed that `Zorbix's` and `(Zorbix)` were still forgotten. Each word of what the link took is now looked up too. Both cases failed before.

**A last line such as `Bid`.** The rule for contract words also cut a link that wrapped after `Kestrel-`, `Kestrel_` or `part=`, and the firms read `Bid`. It no longer applies after a sign in which a link hardly ends. Three cases of `test_a_link_or_a_wrapped_email_is_hidden_whole` failed without that. A clause's first word is now hidden below a link that does end in one such sign.

The same was built for a `/`, and undone. It hid `Bid` below `rooms/`, but also `Payment` in `Payment is due` below `www.example.com/terms/`, which is this bug again. `test_a_link_that_wraps_after_a_slash_keeps_a_last_word_of_any_contract` is an expected failure.
