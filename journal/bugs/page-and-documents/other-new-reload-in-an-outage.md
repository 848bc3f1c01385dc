# A reload in an outage signed the tab out

**Found by** a tester, a model.

**How it showed.** She reloaded while the gateway was away, and got an error page. Her next reload showed the sign-in form. Her text was kept.

**Cause.** A tab keeps its key only if the new page began to load before the old one went, which is the fix for LEAK-5. No script of ours runs on an error page, so a second reload looks like a tab that was closed there and reopened.

**Fix.** The page's service worker retries a reload until the gateway answers, so there is no error page. The old page stays meanwhile, and sees whether its tab closes. The rule for keeping a key is unchanged.
A provider's return is never held, since it would sign her in after she had gone.

**Tests.** `test_a_reload_in_an_outage_keeps_the_tabs_key` failed in both cases without the fix. It was rewritten: it waited for the error page, and used a page's route, which is not meant for a service worker's requests.
`test_a_waiting_pages_return_does_not_wait_out_an_outage` failed without its condition.

**Cost.** Every request of the page passes through the worker, which was not timed. A held reload shows only the browser's spinner, whatever made the request fail.
A forced reload, a browser that gives up on the worker, and plain HTTP beyond loopback should still reach the error page. None of them was tried.

**Tried and dropped.** A worker that imports the page's own retry loop worked in Chromium. A browser that refuses modules in a worker would also lose the stamp on a provider's return.
