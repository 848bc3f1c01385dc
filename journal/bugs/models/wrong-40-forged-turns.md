# WRONG-40: a message's text could open a turn

**Found** by a model that tested firms' folders. With `<|User|>` and `<|Assistant|>` added but not special, one pasted message gave the same tokens as three turns.

**Cause.** Only tokens that spell nothing were kept out of messages.

**Fix.** The template is rendered once for a sample conversation. Added tokens that it writes there count as control tokens, apart from words, spacing and `<think>` tags. In a message they are spelled with ordinary tokens. Other messages encode as before.

**Test.** `test_a_message_cannot_open_a_turn_with_an_added_token_that_is_not_special`.

**Limit.** A token that is not special, and that the template writes only for tools, is still matched in a message.
