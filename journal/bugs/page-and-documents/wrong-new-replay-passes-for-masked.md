# New: an earlier start passed for the newly masked text

**Found by** a third page tester, a model.

**How it showed.** Try another seed lost its answer, and the matter then hid a term. She agreed to the text with the term hidden, and was shown the earlier draft, which had sent it, with no remark. The form did the same.

**Cause.** The two bodies are equal but for `preview`, which the gateway leaves out when it compares them. The page took the replay for what she had agreed to.

**Fix.** After a lost answer, the page compares what the firms got for the session with the preview that she read. If they differ, it says that the earlier one did start, without her later Hides, and her next press starts the new text. "Nothing was sent" under a draft now also mentions an earlier start that has no answer.

**Test.** `test_an_earlier_start_does_not_pass_for_the_newly_masked_text`, for a draft's button and the form's. Both failed without the fix. The tester's script waits for the earlier draft to open, which it no longer does.

**Cost.** One more press.
