# LEAK-4: a release that she could not see reached another matter

**Found by** the page tester, a model.

**How it showed.** She released a name, replaced the text and changed the matter. No chip showed, yet the release was saved there and overruled her Hide.

**Cause.** The form kept and sent every release, and drew chips only for those in the text.

**Fix.** Each release that is in force has a chip, and an unsent one is dropped once a preview no longer holds its words.

**Tests.** `test_a_release_goes_with_its_words` in tests/gateway/page/test_previews.py. The tests of these faults were seen to fail without the fix.

**Cost.** If she cuts a released name and types it again, it is hidden again.
