# OTHER-54: `enbanc batch` refused sound quoted rows

**Found by** a tester, a model, who attacked the fix of WRONG-72 with `1,"Subject to clause 1, Seller shall"`.

**Cause.** A cell's comma was sought in the whole row, also within quotes.

**Fix.** The row is split as it was typed, without its quoted cells. That also finds a cut beside a no-break space.

**Test.** `test_a_quoted_prompt_may_look_like_its_row`.
