# New: Discard did not break off a start

**Found by** a third page tester, a model.

**How it showed.** After a reload she pressed Three alternatives and then "Discard it". The form emptied, and two more starts left the browser. The notice also went on saying "and did not send".

**Cause.** Pressing a button that starts did not put the notice away, and its Discard aborted nothing.

**Fix.** The notice goes when she starts, and is not shown while an earlier start has no known outcome. So Discard is offered only for text that was not sent, and no longer drops an idempotency key. Erasing the text breaks off a start, as before.

**Tests.** `test_text_that_is_being_sent_is_not_offered_for_discarding`. `test_a_start_under_way_is_not_called_unsent` had been weakened to look at four words of the notice, and again requires all of it to be hidden, after a reload too. The new test and that reload failed without the fix. The tester's script waits for the button that is now gone, so it cannot finish.

**Cost.** After a lost answer she erases the text by hand.
