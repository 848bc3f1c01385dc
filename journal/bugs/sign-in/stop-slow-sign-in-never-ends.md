# A slow sign-in was refused for ever

**Found by** a tester of the sign-in fixes, a model, with a real gateway, a browser and mock providers.

**How it showed.** Both came with the third fix in [the unfinished sign-in](leak-new-unfinished-sign-in.md).

1. A provider ignored `prompt=login` and waited 15 s for her phone. The page said in turn to start again and to sign out at the provider, without end.
2. With 6 s for each request, every try was "interrupted".

**Cause.** The longer wait was spent by the next press, which such a provider answers with the old login. A return whose scripts ran over 30 s after its stamp was refused on any try.
The longer wait also had no end if she did not press again.

**Fix.** The longer wait lasts ten minutes, or until any tab signs in through a firm or signs out. Each try still needs a login made after its own press.
Slow scripts open it too, and a second try gives them until 90 s after the stamp. The page itself must still come within 30 s.

**Tests.** `test_a_slow_provider_that_does_not_ask_admits_her_once_she_signs_out_there`, `test_the_longer_wait_ends` and `test_a_second_try_waits_longer_for_the_scripts_but_not_for_the_page`. All five cases failed without the fix.

Two older tests were replaced. `test_a_provider_that_does_not_ask_admits_only_a_login_made_since` failed if the return stalled for 13 s, so it now stops the page's clock.
`test_a_refused_try_does_not_admit_a_login_made_before_the_next` took any alert, and now checks each of the two refusals.

**Cost.** More tries are second tries, with their known five minutes. On one, scripts that come 30 to 90 s after the return now sign her in, though she may have gone.

**Not taken.** Dropping the stamp's limit on a second try, as the tester suggested. It is what refuses a return that waited for a frozen gateway, and a reload of Firefox's error page.

**Still open.** A link on which the page takes over 30 s, or the page and its scripts over 90 s.
After the clock stepped back 3 s, Firefox refused every try in an open tab, since the page seemed to have begun after its stamp. A new tab worked, and the message now suggests one. That has no test.
