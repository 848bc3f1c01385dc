# A colleague could finish her half-done sign-in

**Found by** the clients tester, a model.

**How it showed.** The gateway was down when her provider sent her back, or she left a tab at the provider's form. She signed out in another tab, or left. A colleague reloaded the first tab, or pressed Back, and was in her account.

**Cause.** What a tab notes before it goes to the provider had no end. Any login after that moment counted as hers.

**Fix.** A return that comes by Back, or by a reload of the gateway's own address, is refused. So is one that began before the browser's last sign-out. The login must be under five minutes old.

**Test.** Three tests that use `depart_and_stay`, in `tests/gateway/sign_in/test_leaving.py`. All four cases failed without the fix. `test_a_return_that_met_an_outage_is_not_finished_by_a_reload` came later.

**Cost.** After an outage at the moment of her return, she starts again.

**Tried and dropped.** Noting the time of the last sign-out left an item in the browser's storage, which two tests forbid. A mark that a sign-out removes needs no clock either.

The first fix refused every return by a reload. A second tester, a model, showed that nobody could then sign in past a provider's page that waits for a phone by reloading itself.
`test_a_providers_waiting_page_may_reload_itself` failed on that fix.

**Still open.** A colleague's reload at a provider that ignores `prompt=login` looks the same as such a page's own. It admits him if she logged in during the last five minutes and did not sign out.
That case is expected to fail. By the code, a reload also finishes a return whose redirect was answered but whose page was not, while the provider's code lasts.

A third tester, a model, showed that the Reload button on Chromium's error page, and Enter in the address bar, count as plain navigations. They look the same as a provider's page that returns her by a script, so they still finish a return that met an outage. That case is expected to fail too.
