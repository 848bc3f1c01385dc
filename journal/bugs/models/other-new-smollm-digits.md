# SmolLM2's tokens differed from `apply_chat_template`

**Found by** a new tester of the clients, a model.

**How it showed.** A blank line before "1." gave other tokens than Transformers.

**Cause.** Transformers' class for that tokenizer leaves out the step of `tokenizer.json` that splits digits. enbanc follows the file that the model's makers published.

**Fix.** None in the code: the yardstick is wrong, and changing the split would change every stored roster. The manual now says which enbanc follows.

**Test.** None was added.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
