# Slow sign-ins in two tabs ended each other's longer wait

**Found by** a tester of the sign-in fixes, a model.

**How it showed.** Tries in tabs A, B, A and B were all refused as too slow.

**Cause.** Each refusal overwrote the browser's one item, which a tab's longer wait must match. It came with [the fix for slow sign-ins](stop-slow-sign-in-never-ends.md).

**Fix.** The item stays until a sign-in or a sign-out removes it, and each tab keeps its own time.

**Test.** `test_a_slow_try_in_another_tab_does_not_end_the_longer_wait` failed without the fix.

**Cost.** None.
