# WRONG-54: an answer cut in its headers passed for an empty one

**Found.** A tester (a model) closed a download after its status line. `enbanc batch` saved no results, and exited with 0.

**Cause.** `http.client` takes the connection's end for the end of the headers.

**Fix.** An empty answer with neither a length nor chunks counts as lost, and is asked for again. The command also counts the results before it saves them.

**Tests.** `test_an_answer_that_is_cut_in_its_headers_is_asked_for_again`, `test_missing_results_are_not_saved_as_all`.

**Cost.** None.
