# LEAK-58: after a restore, a batch's masked answer went out unmasked

A model that was testing the clients found it. No release had it.

**How it showed.** She passed a line's answer back with its id, and her hidden terms reached the firms. An `item_reference` to it got 404.

**Cause.** Batches' ids had grown, and the pattern that tells our ids from a program's own had not.

**Fix.** It knows that length. Nothing else in the gateway goes by an id's length.

**Test.** `test_a_lines_answer_that_comes_back_with_its_id_is_masked_as_the_line_was` in tests/gateway/batches/test_promises.py, which takes its id from a real batch.
