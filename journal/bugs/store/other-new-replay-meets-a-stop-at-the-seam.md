# A replay by ids can meet a stop string that the session did not

**Found by.** the core tester, a model.

**How it showed.** `The Licensee shall ` with the stop string ` not` wrote 40 tokens, starting `not be used`. Its `prompt_token_ids` with the same settings wrote 1.

**Cause.** The session's first space belongs to its prompt, and is no part of its text. The ids cannot say so, and the replay's text starts with that space. Each stops where its own text says.

**Fix.** None in the code. The manual now names this case beside the promise.

**Test.** None, since neither behaviour can change.

**Cost.** None.

**Tried and failed.** Matching the hidden space in the session would end it at a string that is not in its text, and would change how stored sessions read. Ignoring the first space in the replay would commit past a stop string.
