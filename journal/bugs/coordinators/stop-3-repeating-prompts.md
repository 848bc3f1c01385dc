# Repeating prompts jammed every coordinator

**Found by.** The core tester, a model.

**How it showed.** One user's 300 prompts of one token, 16,000 times over, left another lawyer 1 to 4 tokens a second, and sessions were taken from live coordinators.

**Cause.** The search for a copy compared up to 32 tokens at every earlier occurrence of the last one, for every draft, on the engine's loop.

**Fix.** A search stops after 2,048 comparisons.

**Test.** `test_a_text_of_one_token_costs_no_more_to_search_than_an_ordinary_one`. Without the fix a node cost five times that of an ordinary text.

**Cost.** A text that repeats itself heavily is searched only near its start. That can cost a guess, and never a token.
