# WRONG-74: an item's number disguised a move in a stopped revision

**Found by** a model that attacked WRONG-71's fix.

**How it showed.** Copy and Export had "5.3 No refunds." beside the earlier item that had taken it in. Two alike items that were swapped came twice too.

**Cause.** The number counted among a sentence's words, and a moved sentence gets another.

**Fix.** Sentences are compared without their numbering. Only one that is repeated with its number confirms a change.

**Test.** `test_an_items_number_does_not_disguise_a_move`.
