# WRONG-58: a precedent's wrong states outlived the dispute

**Found by** a model that attacked WRONG-35's fix.

**How it showed.** A server had a passing fault while it read a published precedent. It passed its retrial, was trusted, and 6 of 6 drafts on that precedent were wrong.

**Cause.** An accused server dropped its sessions' states, but kept the published ones.

**Fix.** It drops those too, and reads them again.

**Test.** `test_a_dispute_has_the_published_texts_read_again`.

**Cost.** Precedents are cold for a while after a dispute.
