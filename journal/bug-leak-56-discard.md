# LEAK-56: Discard silently ended a matter's Hides

**Found by** a model that attacked LEAK-34's fix in Chromium.

**How it showed.** A Hide that came with an approved contract was forgotten when she discarded the form.

**Cause.** Discarding, or emptying the contract, deleted the approval that held the Hide.

**Fix.** Discard asks first, as Delete does. Emptying the contract only cancels such an approval.

**Tests.** `test_she_is_asked_before_discard_ends_a_matters_hides`, `test_taking_the_contract_out_ends_no_hide`.

**Cost.** One more question.

The script that first showed it agrees to every question, so it still sees the term sent, after she has been asked.
