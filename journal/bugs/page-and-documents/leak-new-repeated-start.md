# New: the page sent a prompt that she had taken back

**Found by** a second page tester, a model, who attacked the fixes of OTHER-4 and OTHER-5.

**How it showed.** A draft that she deleted before its start was answered began again after a reload. A tab that was signed out in an outage sent her erased text with her key. A Hide made while a start had no answer was ignored. In an edit whose draft had been deleted, words typed during a slow start vanished.

**Cause.** The first three had one: the fix of OTHER-5 stored a start's body and posted it until the gateway answered, whatever she did meanwhile. A deletion frees the idempotency key, so the repeat made a new draft. The typing was compared with the tab's stored copy of the form, which such an edit does not have.

**Fix.** Only her press sends a start, and no body is stored. A form keeps just its idempotency key until it knows the outcome, even if the text changes, so the gateway either starts the new text or says that the old one had started. An erasure, a changed Hide or matter, and a deletion abort a start that has no answer. Signing out closes the tab's `Api`, which also ends the retries of previews. An edit with no stored copy is compared with the screen, and stays there.

The tester also noticed that a try which the provider answered with an old login admitted any later login in that tab, for ever. It now lapses after five minutes.

**Tests.** tests/gateway/page/test_second_thoughts.py, which also covers a Start that overtakes the preview of her typing, and `test_a_refused_try_does_not_admit_a_login_for_ever`. Three tests in test_bad_links.py expected the page to repeat a start, or to go on with one whose text she had replaced. They now expect the notice, or press again, and still count one draft.

**Cost.** After a lost answer she must press again or look in her list. Correcting a word during a slow start leaves its outcome unknown in the same way. A press after she has deleted the draft starts a new one.

A reload in an outage also dropped the tab's key: see bug-other-new-reload-in-an-outage.md.
