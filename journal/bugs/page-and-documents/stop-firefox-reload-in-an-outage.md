# Firefox held no reload in an outage (open)

**Found by** a tester of the sign-in fixes, a model.

**How it showed.** In Firefox 153.9 ESR, with a real gateway behind a relay that was cut, F5 ended on the error page, which stayed after the gateway was back.
In that version another F5 in the same tab brought the page back with its key, so the key was not lost as first reported.

**Cause.** The service worker tested `request.isReloadNavigation`, which Firefox lacks. A worker that logged its requests there saw:

| Action | `mode` | `cache` |
| --- | --- | --- |
| F5, `location.reload()`, and a redirect after F5 | `navigate` | `no-cache` |
| A new address, or Enter in the address bar | `navigate` | `default` |
| Back | `navigate` | `force-cache` |
| A script's `fetch` with `no-cache` | `cors` | `no-cache` |

A forced reload did not reach the worker. The address had its fragment, so the worker can still tell a provider's return, which must not wait.

**Tried and undone.** Where that property was missing, a navigation with `no-cache` counted as a reload.
In Firefox the old page then stayed, and the new one came with its key. A tab that was closed during the wait had no key when reopened, during the outage or after it.

Firefox gave up between 50 and 60 s, and showed its error page.

**Why it was undone.** Another tester, a model, pressed F5 in an outage and then went to a site that was also unreachable. Once the gateway was back, Back opened her account. That was seen once, and not without the hold. Firefox seems to date Back by the failed visit, until which the hold had kept her page. An error page is the smaller harm.

**Test.** `test_a_reload_that_the_browser_does_not_name_waits_out_an_outage` takes the property from Chromium's worker, and is an expected failure.
