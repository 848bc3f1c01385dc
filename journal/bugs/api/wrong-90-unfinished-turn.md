# WRONG-90: an unfinished response was continued as an empty turn

**Found by** a model, as a lead. A test with a gateway then showed it.

**How it showed.** `previous_response_id`, or an `item_reference`, named a background response that was still queued or being written. The firms got an empty or half turn, and the request got 200.

**Cause.** The conversation took whatever tokens were stored at that moment.

**Fix.** Such a request gets 409 `response_in_progress`. Stock clients try that again, which covers a turn that follows a hang-up at once. A response that was cancelled or failed counts with the text that it has.

**Test.** `test_a_response_is_not_continued_while_it_is_written`. The tests that continued open responses now end them first, and assert what they did.

**Cost.** A program must wait for the response, or cancel it. A Hide in the refused request is not saved, so it does not withdraw the waiting response.
