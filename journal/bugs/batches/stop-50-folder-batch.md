# STOP-50: a folder's batch could not be resumed

**Found.** A tester (a model) put the output into the folder of prompts, and pressed Ctrl-C.

**Cause.** The command took its own bookmark for a document.

**Fix.** It skips the bookmark and the output.

**Tests.** `test_a_batch_whose_start_got_no_answer_is_cancelled_from_inside_its_folder`.

**Cost.** None.
