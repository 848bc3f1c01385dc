# OTHER-4: the page lost her typing or her file

**Found by** the page tester, a model.

**How it showed.** A slow "Edit and continue" or Delete changed the view in mid-sentence. Start dropped a file that was being read. Another account's sign-in erased her text, which the page had promised to keep.

**Cause.** Work that ended late acted on whatever was on screen then. "Choose this one" did the same, and a late file could land in another form.

**Fix.** Such work changes the address only during the visit that began it. A file belongs to its form, holds back Start, and is named if a reload cuts it off. The page asks before a sign-in erases another account's text, and its notice promises the text only to the same account.

**Tests.** tests/gateway/page/test_bad_links.py, and `test_another_account_does_not_erase_her_text_unasked` in tests/gateway/sign_in/test_leaving.py, which also covers the expiry of a sign-in and of a key. The tests of these faults were seen to fail without the fix.

**Cost.** None.
