# A colleague could finish her half-done sign-in

**Found by** the clients tester, a model.

**How it showed.** The gateway was down when her provider sent her back, or she left a tab at the provider's form. She signed out in another tab, or left. A colleague reloaded the first tab, or pressed Back, and was in her account.

**Cause.** What a tab notes before it goes to the provider had no end. Any login after that moment counted as hers.

**Fix.** A return that comes by Back, or by a reload of the gateway's own address, is refused. So is one that began before the browser's last sign-out. The login must be under five minutes old.

**Test.** Three tests that use `depart_and_stay`, now in `tests/gateway/sign_in/test_unfinished.py`. All four cases failed without the fix. `test_a_return_that_met_an_outage_is_not_finished_by_a_reload` came later.

**Cost.** After an outage at the moment of her return, she starts again.

**Tried and dropped.** Noting the time of the last sign-out left an item in the browser's storage, which two tests forbid. A mark that a sign-out removes needs no clock either.

The first fix refused every return by a reload. A second tester, a model, showed that nobody could then sign in past a provider's page that waits for a phone by reloading itself.
`test_a_providers_waiting_page_may_reload_itself` failed on that fix.

## The second fix

**How it showed.** A third tester, a model, showed that the Reload button on Chromium's error page, and Enter in the address bar, count as plain navigations, and so finished a return that met an outage.
A colleague's reload at a provider that ignores `prompt=login` also admitted him. Two leads proved true: a reload finished a return whose redirect was answered but whose page was not, and a waiting page on the gateway's own origin was refused.

**Cause.** The page judged by the navigation's type alone, which a provider's script can share with a colleague's hand.

**Fix.**

- A service worker adds the time to a return before it reaches the network. An error page holds the stamped address, and a navigation that began after its stamp is refused. This replaces the count of redirects wherever there is a stamp.
- The gateway passes on `Sec-Fetch-User` and `Sec-Fetch-Site`. After Reload or the address bar, the login must be under ten seconds old, and a refusal does not count as a first try.
- A return in any tab ends the other tabs' attempts.

**Tests.** `tests/gateway/sign_in/test_unfinished.py`. Six cases failed without the fix. The outage case with no service worker failed once the count of redirects was taken out.
`is_kept_out` now checks that no key was made. The two cases that were expected to fail were rewritten: the outage now comes from the gateway, because Playwright routes no redirected request,
and the colleague comes two seconds after the outage, or 115 s after her login, where he came at once.

**Cost.** The content policy allows one trusted type, for the worker's address. Of two tabs that are both at the provider, the second to return starts again.
A waiting page whose own button reloads it is refused if the provider dates the login over ten seconds before that press.

**Tried and dropped.** Refusing every pressed reload: a script's `location.reload()` within five seconds of a click also sends `Sec-Fetch-User`, so a form that logs in by a script and reloads would have admitted nobody.

**Still open.** If the colleague's reload gets a page of the provider's, which then returns him by a script, the return is a new navigation that looks like her own slow login.
It takes a provider that ignores `prompt=login`, and a login for another application in the last five minutes. `test_a_reloaded_page_of_the_providers_does_not_return_a_colleague` is expected to fail.
In a browser that allows no service worker a return has no stamp, so an error page can still finish it. Those are the two expected failures of `test_a_return_that_met_an_outage_is_not_finished_by_a_reload`.

## The third fix

**How it showed.** A fourth tester, a model, drove Chromium and Firefox by keystrokes, and a colleague was signed in as her in four ways:

1. The network failed just after her login at an honest provider. F5 on the error page, or Chromium's own retry, finished a login that was up to 97 s old.
2. A tab that was once refused accepted her later login, though she had made it for another tab and signed out there.
3. A return waited 45 s for a frozen gateway, and then signed in.
4. With no service worker, F5 on Firefox's error page finished a return.

**Cause.** A return had five minutes unless the page recognised a reload, and some reloads carry no sign at all. A refusal also let the next try accept a login made before its press.

**Fix.**

- However the return came, the login must be at most 10 s older than the page's arrival, and at most 30 s old.
- A provider may always date a login before a long wait. So after a slow try the tab's next one has five minutes, for a login made after its own press. The earlier checks still guard that try.
- No try accepts a login made before its press. She signs out at the provider and presses again, as the message always said.
- A return whose stamp is over 30 s old is refused, on any try.
- The button waits at most 20 s for the service worker.

**Tests.** `test_a_late_return_is_refused_whatever_brought_it`, `test_a_return_that_waited_for_the_gateway_is_refused`, `test_a_service_worker_that_never_installs_does_not_stop_a_sign_in`,
`test_a_refused_try_does_not_admit_a_login_made_before_the_next`, the outage case `redirect-assign-refused-old`, and the first-try case of the reloaded page. All nine cases failed without the fix.
The tests of waiting pages and scripts, whose logins are 60 s old, now expect her in at the second try. The tester's four scripts now end at the sign-in form.

**Cost.** If a provider dates a login over 10 s before it returns her, she logs in twice. A page that always takes over 30 s to load cannot finish a sign-in.

**Tried and dropped.** Counting the 10 s back from `performance.timeOrigin`. After F5 on its error page, Firefox still counted from the first attempt, and the fourth script got in.

**Still open.** The 10 s themselves, the second try, and a provider with no `auth_time`: nothing in such a return differs from her own. The three expected failures show the first two.
Firefox holds no reload, probably for want of `isReloadNavigation`. A held reload hides a certificate error, since a worker's `fetch` gives no reason; that is by the code, and HTTPS was not tried.
