# "Try another seed" repeated a release over a later Hide

**Found by** the clients tester, a model.

**How it showed.** A continuation with no matter had a release. She then hid the name in its parent's matter. Another seed sent the name.

**Cause.** With no matter to remember them, the page sent the draft's choices again, which made them new.

**Fix.** It first asks for a preview without the releases. If that hides a term that the draft did not, the releases are left out, and she sees the changed preview.

**Test.** `test_another_seed_does_not_repeat_a_release_over_a_later_hide` in `tests/gateway/page/test_previews.py`, which failed without the fix.

**Cost.** A continuation that released one of its parent's Hides has it hidden for another seed, since the page cannot see which came first.

**Tried and dropped.** Sending the draft's age would order them exactly, but by the browser's clock.
