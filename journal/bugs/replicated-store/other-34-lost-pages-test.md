# OTHER-34: a test took `isolated` for its right answer

**Found by** a model that ran CI on 988ffa1c, on a busy machine.

**How it showed.** `test_the_rows_of_a_blank_page_come_back_after_it_was_used_again` recorded a 503 before its fault, and then waited for that answer to return.

**Cause.** The test's stand-in for a coordinator sent one status and no more. When the store stalled for over a second, the gateway heard from nobody, and rightly called itself cut off. Freezing all three store nodes for 2.5 s brought that 503.

**Fix.** The stand-in reports four times a second, and is unfit while the store does not answer, as a real coordinator is. The same freeze then brought no error. Reporting only once the store had stalled for a second was not enough.

**Test.** That test itself, with its limits and assertions unchanged. Two models that did not write the change have checked it.

**Cost.** None.
