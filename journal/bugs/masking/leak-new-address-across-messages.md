# A detected address that ran into the next message was sent in clear

**Found by** a new tester of the clients, a model.

**How it showed.** A clause ended in an address, the instruction began "Suite 400", and the firms got the whole address.

**Cause.** Detection read the messages joined, and a term that spanned two of them matched neither.

**Fix.** Each message is read alone.

**Test.** `test_an_address_that_ends_a_message_is_hidden_whatever_begins_the_next` in `tests/gateway/masking/test_messages.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
