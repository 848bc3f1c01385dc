# LangChain's old output format passes masked text back without its id

**Found by.** the clients tester, a model.

**How it showed.** With `use_responses_api=True, output_version="v0"`, which is not the default, and `mask` in the first turn only, the second turn was sent unmasked.

**Cause.** In that format LangChain keeps an item's id only if the response's id starts with `resp_`. Ours is the session's id. Text without an id refers to nothing, as the manual says.

**Fix.** None in the code. The manual's LangChain row now names this format.

**Test.** `test_a_turn_stays_masked_in_langchains_old_format` in `tests/gateway/test_responses.py` is an expected failure. It imitates LangChain, which the project's tests do not install.

**Cost.** None.

**Tried and failed.** The tester showed that a `resp_` prefix keeps the turn masked. It was not adopted: the released manual says that an answer's id is its session's, and programs pass it to the session routes and compare it with history.

LangChain also keeps the id if the output has a `reasoning` item, so an empty one was added to each masked response, and tried with `langchain-openai` 1.8.11. A turn that was not streamed stayed masked. It was undone, for two reasons. With the `openai` client, `output[-1].content[0].text` raised an error, so programs that work today would break. And a streamed turn was still sent unmasked: it needs further events, whose numbers would differ from those of a released gateway.
