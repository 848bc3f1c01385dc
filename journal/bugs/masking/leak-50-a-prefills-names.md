# LEAK-50: an unrelated deletion erased a prefill's names

**Found by** a tester (a model). The fix of LEAK-26 widened it, by erasing later prefills too.

**How it showed.** A matter's only session was a prefill. Once she deleted a draft elsewhere, the matter had forgotten its names.

**Cause.** Only a Hide made a holder.

**Fix.** Detected names make one too. It ends with the prefill's hour, or with any deletion in that matter, so a contract's names do not stay unlisted for good.

**Tests.** `test_an_unrelated_deletion_spares_the_names_found_in_a_prefill` and `test_a_prefills_names_do_not_stay_for_good`.
