# A step of the clock let a tab that she had left keep her key

**Found by** a model, while it reproduced [Firefox's refusals](stop-firefox-clock-step.md).

**How it showed.** In Firefox 153.9 ESR she signed in, the clock stepped forward 120 s, and she went to another page. Back, or entering the address again, opened her account.
A computer's sleep may act as such a step. That was not tried.

**Cause.** A reload is known by beginning before the old page left. Firefox's `timeOrigin` missed the step, so for two minutes any visit seemed to have begun before she left.
The same comparison guards a provider's return against an error page.
A step back after she left has that effect in a browser whose `timeOrigin` follows the clock. That was shown in Chromium by moving the noted time. One trial with a reopened Firefox tab did not show it.

**Fix.** The page's beginning comes from `Date.now()`, and a noted time or stamp that lies in the future counts for nothing. In Firefox, Back then showed the sign-in form.

**Tests.** `test_a_tab_that_she_left_has_no_key_though_the_clock_steps` and `test_an_error_page_finishes_no_return_after_the_clock_steps_forward`. Three of the four cases failed without the fix.
The fourth, Firefox's step back, is what the test for the future protects.

**Cost.** None beyond that of the other fix.

**Limit.** After a step back, the clock shows the moment of her leaving again. A page that is loading within half a second of it is taken for a reload. Pages share no other clock.

**Back during an outage.** A tester, a model, showed that the window after a step back lasts as long as the load waits. Back brought the page from the browser's cache, its reload waited out an outage, and her account opened. A page that comes from that cache now forgets when she left. `test_a_page_that_back_brings_from_the_cache_keeps_no_key_whatever_the_clock_shows` failed without that. Any other load that waits through that moment is still taken for a reload, and `test_a_load_that_waits_while_the_clock_repeats_her_leaving_has_no_key` is an expected failure. In Firefox that is new, but the fix stays, since a step forward had needed no waiting load.
