# WRONG-71: a stopped revision doubled or dropped a sentence that moved within another

**Found by** a model that attacked WRONG-62's fix.

**How it showed.** Copy and Export had a sentence twice if the models had joined it to an earlier one. A moved "No refunds." came twice, or not at all.

**Cause.** Each new sentence stood for only one of hers, and one of under four words and marks counted as part of the next.

**Fix.** Only a number counts with what follows. And a revision is not applied until it has passed each later sentence that an earlier one took in.

**Test.** `test_a_sentence_that_moves_within_another_is_there_once`.

**Cost and limit.** A reworded heading now holds back the changes after it. A phrase that moves, and is under half of its sentence, still passes for a change.
The finder's script now counts each sentence once in Copy. It still counts two in the Word file, since it includes the warning that quotes what was left out.
