# WRONG-53: a conversation's answer was exported as a revision

**Found by** a model that tested the clients.

**How it showed.** The Word file of a second answer also held the first, as a tracked deletion or as plain text.

**Cause.** `redline` and the page took any earlier message of the assistant's for a clause under revision.

**Fix.** Both require the revision's layout, as the rest of the gateway does. The tester's script now passes.

**Test.** `test_a_conversations_answer_is_no_revision`.

**Cost.** A program that lays a revision out in its own words gets no redline.
