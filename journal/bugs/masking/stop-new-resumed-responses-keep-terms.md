# Each stream of a response kept its whole session

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** 196 resumed streams of one response took a gateway past 1,100 MiB.

**Cause.** The first fix lightened the text's stream, but the OpenAI routes also hold the session for as long as they answer.

**Fix.** They hold it without its terms, and share its masks.

**Test.** `test_a_resumed_response_keeps_none_of_its_sessions_terms` in `tests/store/test_choices.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
