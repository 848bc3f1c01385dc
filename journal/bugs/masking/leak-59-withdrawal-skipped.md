# LEAK-59: a gateway that stopped after saving a Hide withdrew nothing

**Found by** a model that tested the clients on a real cluster.

**How it showed.** 60 lines of a batch waited with a term. She hid it in another batch or an OpenAI request, and the gateway was stopped just after. All 60 ran, and a firm read the term.

**Cause.** The withdrawal followed the Hide's write, and only a retry with an idempotency key repeated it.

**First fix.** The sessions were found first, and failed in the write that saves the Hide. One that was saved after that look was left to a look after the write, and so missed if the gateway died just then.

**Fix.** The write is undone if any session within the Hide's reach waits that was not looked at. The gateway then looks at those and writes again. Nothing follows the write, and a retry has nothing to finish.

**Test.** `test_the_write_that_saves_a_hide_withdraws_all_that_waits_by_then`, on both databases. It replaces a test that switched off the look after the write.

**Cost.** A request with Hides makes two more reads. While she floods that matter through another gateway, its write may need several tries.
