# Masking took a revision's instruction for names

**Found by** a new tester of the clients, a model.

**How it showed.** After an instruction with no full stop, the layout's "Reply" became "[Party 1]" in 38 of 40 previews, and the matter remembered it.

**Cause.** Detection read the layout's words and hers as one run of text, so a first word looked like a capital in mid-sentence.

**Fix.** The precedent and her words are read apart, and the layout's are not read.

**Test.** `test_neither_her_instruction_nor_the_layouts_words_become_a_name` in `tests/gateway/masking/test_messages.py`, which failed without the fix.

**Cost.** A matter that has already remembered such a word keeps it until she releases it.

**Tried and dropped.** Nothing else was tried.
