# New: a refusal between two presses let the second make another draft

**Found by** a third page tester, a model.

**How it showed.** A start lost its answer. She pressed again with a seed that is too large, took the seed back, pressed again, and had two drafts.

**Cause.** The page dropped its idempotency key at any 400, taking it to mean that the gateway had looked for the key and found nothing. The body's schema is checked before that look. Nor does an empty look settle anything, since the first request may still be on its way.

**Fix.** Once an answer is lost, the key stays until the gateway answers with its session or says that it was used. A refused request does not use a key up.

**Test.** `test_a_refusal_between_two_presses_doubles_nothing`, which failed without the fix.

**Cost.** Until then, every refusal in that form also says that the earlier start may have begun.
