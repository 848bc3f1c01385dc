# WRONG-47: two requests shared a session

**Found.** A tester (a model) froze a gateway for 4 s, and sent its waiter's body to another. Both got one text, and the second's leaving cancelled the first.

**Cause.** The woken gateway never looked whether the request was still its own.

**Fix.** Before a waiter's last event, and before any early end, `Takeover.keep` makes the row untakeable if this gateway still holds it. Otherwise the connection breaks, or the stream gets `outcome_unknown`, and the client sends again. It updates the row, since a deletion that is repeated after a lost answer would look like a loss.

**Tests.** `test_a_gateway_that_was_taken_for_dead_gives_no_answer_that_is_anothers`.

**Cost.** A request that has waited needs one write before its answer, so it cannot finish while the store is away. A stream may show some of the shared text before its error.
