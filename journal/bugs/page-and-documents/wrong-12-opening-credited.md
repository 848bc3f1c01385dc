# WRONG-12: model text was credited to the lawyer

**Found by** the page tester, a model.

**How it showed.** She edited a draft that was deleted meanwhile. The panel said "You wrote the opening. No model produced it", and the Word note that the author supplied it. A draft whose parent was deleted later still linked to its record.

**Cause.** "No parent" was read as "she wrote it". That is also false of text that she copies from a draft and pastes, so a flag for the deleted case would have left the kind.

**Fix.** The panel and the note say what is known: the opening came with the request, and may hold generated text. The page looks the parent up, and says so if it has been deleted.

**Tests.** `test_a_deleted_drafts_words_are_not_credited_to_her` in tests/gateway/page/test_truth.py, and `test_the_export_does_not_credit_an_opening_of_unknown_origin_to_the_author` in test_drafts.py. The tests of these faults were seen to fail without the fix.

**Cost.** The note no longer vouches that she wrote an opening, even when she did.
