# New: a masked response's output, passed back as input, was sent unmasked

**Found by** a clients tester of 0.3.0's fixes, a model.

**How it showed.** It was a lead, which the test below confirmed. `output` holds the real words, and a request that had it in `input` inherited no Hide.

**Cause.** Only an `item_reference` counted as referring to a response, although a message from `output` has the same id.

**Fix.** A message whose `id` names one of her masked sessions refers to it. Its text is still the request's. Any other id is ignored, as before.

**Test.** `test_output_that_is_passed_back_keeps_what_its_response_hid` in `tests/gateway/masking/test_masking.py`, which failed without the fix.

**Cost.** One read for each such id, of which a request may have 1,000. Text without an id, or from a deleted response, looks like any other, and the manual says so.

**Tried and dropped.** Nothing else was tried.
