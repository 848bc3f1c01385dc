# LEAK-5: a colleague entered her account through the provider's cookie

**Found by** the page tester (the missing `auth_time` was a known limit), a model.

**How it showed.** "Continue with your firm" met no login after she had signed out of a key, after she closed the tab, after the page's storage was cleared, and on a second try at a provider that sends no `auth_time`.

**Cause.** The page asked for a login only if its own storage recorded that somebody had left. It cannot know that: the cookie may come from another application. A browser also restores `sessionStorage`, key included, when a closed tab is reopened.

**Fix.** Every sign-in asks for a login, which must be later than the press of the button. After `still_signed_in`, the next try counts from the refused one, so that she can log in at a provider that ignores `prompt=login`. A missing `auth_time` is always refused, unless the operator sets `always_asks`; without that setting such a firm could never reach its drafts again. A tab keeps its key only if the new page began to load before the old one went, as in a reload.

**Tests.** tests/gateway/sign_in/test_leaving.py. Playwright cannot reopen a closed tab, so that test copies the tab's storage into a new one. Two tests asserted the old behaviour (no login in a second tab, and the second try), and now assert the opposite. The tests of these faults were seen to fail without the fix.

**Cost.** A login for each new tab, unless she stays signed in, and after Back from another site. A provider with no `auth_time` needs the operator.
