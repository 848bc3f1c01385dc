# STOP-19 on the page: a refused choice jammed the form

**Found by** the page tester, a model.

**How it showed.** After she released a long link, all chips vanished and every start was refused.

**Cause.** Chips were drawn only from a successful preview, so the refused choice could not be reached.

**Fix.** When a preview is refused, each of her unsent choices gets a chip that takes it back.

**Tests.** `test_a_choice_that_the_gateway_refuses_can_be_taken_back` in tests/gateway/page/test_previews.py. The tests of these faults were seen to fail without the fix.

**Cost.** None.
