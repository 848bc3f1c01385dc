# WRONG-7: a prompt that was tidied twice differed from the reference

**Found by** the core tester, a model.

**How it showed.** A Kelvin sign with a variation selector gave other tokens than `enbanc reference`.

**Cause.** `tidy` drops selectors after ASCII before NFC makes the ASCII, or before U+2028 becomes a line end. So a second pass could change the text, and the gateway made two.

**Fix.** `tidy` repeats until nothing changes, so no caller can tidy too often. Stored sessions were tidied twice, and replay as before.

**Test.** `test_tidy_text_is_left_unchanged` in `tests/domain/test_normal_forms.py`, a seeded property test, which failed without the fix.

**Cost.** A second pass over a prompt that the first one changed.

**Tried and dropped.** Nothing else was tried.

**A lead that was followed.** A response's instructions are cut from its stored prompt by their tidied length (`gateway/openai/messages.py`). Before a user's message, 200,000 random pairs of awkward texts were all cut in the right place. Straight before an assistant's message, the cut was one character out if that message began with a variation selector or the second half of a Hangul syllable. A line end now parts the two where tidying would join them, and no other prompt changes. `test_instructions_leave_the_first_letter_of_an_assistants_message` failed without it. In 60,000 random pairs of awkward texts, the stored prompt always began with the whole instructions. Responses that were stored before keep their joined letter.
