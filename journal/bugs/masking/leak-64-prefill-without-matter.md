# LEAK-64: with no matter, a prefill's Hide went with the prefill

**Found by** a model that tested the clients on a real cluster.

**How it showed.** She hid a term in a prefill with `mask_like` and no matter, and deleted an unrelated draft. Her next request with that `mask_like` sent the term.

**Cause.** [LEAK-26's holder](leak-26-hides-outlive-texts.md) was saved only in a matter.

**Fix.** A prefill with sources saves one too, which refers to its families and origins and notes those sources. It goes when she deletes the prefill or the last of them, or by retention.

**Test.** `test_with_no_matter_a_prefills_hide_lasts_as_long_as_its_sources`, on both databases.

**Cost.** If its sources were all prefills that enbanc erased, its terms stay until retention.
