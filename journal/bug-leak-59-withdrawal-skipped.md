# LEAK-59: a gateway that stopped after saving a Hide withdrew nothing

**Found by** a model that tested the clients on a real cluster.

**How it showed.** 60 lines of a batch waited with a term. She hid it in another batch or an OpenAI request, and the gateway was stopped just after. All 60 ran, and a firm read the term.

**Cause.** The withdrawal followed the Hide's write, and only a retry with an idempotency key repeated it.

**Fix.** The sessions are found first, and fail in the write that saves the Hide. The look after the write stays, for those that were saved in between.

**Test.** `test_the_write_that_saves_a_hide_withdraws_what_waits`.

**Cost and limit.** A request with Hides makes up to two more reads. A session that is saved between the last look and the write is still missed if the gateway dies just then.
