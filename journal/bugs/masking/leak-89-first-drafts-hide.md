# LEAK-89: a first draft's Hide missed another with the same words

**Found by** a model that followed a lead on [LEAK-61's fix](leak-61-other-stems.md). It was shown at a test's gateway.

**How it showed.** With no matter, she sent the same words again with a Hide. A continuation of the earlier draft sent the term, though the manual counts the two as one.

**Cause.** Only continuations referred to an origin, so the Hide had no kin until its own draft was continued.

**Fix.** A first draft with a Hide and no matter refers to the origin of its own words. Its write withdraws the sessions of that origin that wait and show the term.

**Test.** `test_a_first_drafts_hide_binds_what_grows_from_the_same_words`.

**Cost and limit.** That also withdraws a first draft with the same words and other Hides, if it has no token yet. A new first draft has no sources and heeds no earlier Hide: that takes a matter.
