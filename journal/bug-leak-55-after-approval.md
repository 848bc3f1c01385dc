# LEAK-55: an approved contract was still called unsent, or not withdrawn

**Found by** a model that attacked LEAK-33's fix in Chromium.

**How it showed.** The page said "did not send" of a contract that was approved after a reload, or cut and pasted back. Naming a matter afterwards did not withdraw a waiting text with a term that the matter hides.

**Cause.** The notice was decided only when the form opened, an empty contract erased the record of its approval, and an approval depended only on the contract and her Hides.

**Fix.** The notice follows the record, which stays until she discards the form. An approval that waits also depends on the matter and her own words.

**Tests.** `test_an_approved_contract_is_not_called_unsent`, `test_a_new_matter_or_an_erased_word_withdraws_what_waits`.

**Cost.** She approves again after such a change.
