# OTHER-54: `enbanc batch` refused sound quoted rows

**Found by** a tester, a model, who attacked the fix of WRONG-72 with `1,"Subject to clause 1, Seller shall"`.

**Cause.** A cell's comma was sought in the whole row, also within quotes.

**Fix.** Quoted text is left out of that search.

**Test.** `test_a_quoted_prompt_may_look_like_its_row`.
