# After the clock stepped back, Firefox refused every sign-in

**Found by** a tester of the sign-in fixes, a model.

**How it showed.** Firefox 153.9 ESR ran against a real gateway and a mock provider, with a preloaded library that shifted only its own wall clock. Under libfaketime it did not come up.
After a step back of 30 s, a sign-in in the open tab was "interrupted". `timeOrigin + performance.now()` was 30 s ahead of `Date.now()` on every later page in that tab. A reopened tab showed no difference.

**Cause.** The page compared `performance.timeOrigin` with a stamp from `Date.now()`. Firefox's `timeOrigin` misses the clock's steps, so each return seemed to begin after its stamp, as a repeat does.
A step forward had [the opposite effect](leak-new-clock-step-keeps-a-key.md).

**Fix.** The page's beginning is `Date.now() - performance.now()`, read as its scripts start. After the same step, Firefox signed her in, and F5 kept the key.

**Tests.** `test_an_open_tab_signs_in_after_the_clock_steps_back` and `test_a_reload_keeps_the_key_after_the_clock_steps_back` shift Chromium's `timeOrigin`. Both failed without the fix.

The older tests' stopped clocks contradicted each other, which the page now notices. No assertion changed.

- `STOPPED_CLOCKS` dates a repeat by its own beginning, where it used the stamp.
- The wait "by its stamp" moves `performance.now()` as well, or the return would be refused as a repeat.
- `stop_the_clock` also sets the stamp, which the worker takes from the real clock.

**Cost.** A step or a sleep in the middle of a page's loading can refuse that one return, or drop that tab's key.
