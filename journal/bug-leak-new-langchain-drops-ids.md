# LangChain's old output format passes masked text back without its id

**Found by.** the clients tester, a model.

**How it showed.** With `use_responses_api=True, output_version="v0"`, which is not the default, and `mask` in the first turn only, the second turn was sent unmasked.

**Cause.** In that format LangChain keeps an item's id only if the response's id starts with `resp_`. Ours is the session's id. Text without an id refers to nothing, as the manual says.

**Fix.** None in the code. The manual's LangChain row now names this format.

**Test.** None: the project's tests do not install LangChain, and the gateway did what the request asked.

**Cost.** None.

**Tried and failed.** The tester showed that a `resp_` prefix keeps the turn masked. It was not adopted: the released manual says that an answer's id is its session's, and programs pass it to the session routes and compare it with history.
