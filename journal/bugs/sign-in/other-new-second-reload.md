# A second reload before the scripts have run signs her out (open)

**Found by** a tester of the sign-in fixes, a model, in Firefox and Chromium, on a link with 1 s of delay.

**Cause.** The half-loaded page does not note when it is left, so the second reload looks like a new visit.

**Not fixed.** No fix was tried. It fails safe: she signs in again.

**Test.** `test_a_second_reload_before_the_scripts_have_run_keeps_the_key` is an expected failure.
