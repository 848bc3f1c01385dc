# LEAK-80: a holder outlived its drafts, and kept their matter's releases

**Found by** a tester, a model, on a real cluster.

**How it showed.** She had no draft left, yet a new matter with an old label sent a name that she had released in the old one (6 of 6).

**Cause.** A failed line's holder with no matter noted no sources, so it never went with them. Deleting a result file took no holders along. And a holder with no matter referred to its sources' matters, which it has no use for.

**Fix.** One function gives every holder its scopes: its matter, or else its families, origins and sources. A result file's drafts take the same holders along as single drafts do.

**Tests.** `test_a_failed_lines_hide_goes_with_its_source`, `test_a_result_file_takes_the_holders_of_its_drafts_along` and `test_a_holder_outlasts_an_expired_prefill_but_keeps_no_matter_alive`.

**Cost.** Two more reads for each part of a result file that is erased.
