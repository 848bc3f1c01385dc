# WRONG-46: a cancelled request passed for a success

**Found.** A tester (a model) cancelled queued requests of OpenAI's client, which returned objects with no text.

**Cause.** Padding fixes the status at 200, and the client takes any JSON under it for an answer.

**Fix.** The error follows `error: `, so the body is no JSON. Breaking the connection was rejected, since clients then send again what was cancelled.

LangChain and LiteLLM were tried by hand on all three routes, streamed and not. Each raised, and none sent again. OpenAI's own stream of a response ends with `response.incomplete` and the status `cancelled`.

**Tests.** `test_a_waiter_that_is_cancelled_raises_in_the_stock_client`.

**Cost.** The client raises a decoding error, and the cause is only in that error's body.
