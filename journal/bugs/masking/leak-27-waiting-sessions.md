# LEAK-27: waiting sessions ignored a later Hide or rule

**Found by** a tester (a model), with a batch of 40 lines.

**How it showed.** Lines that first reached a firm long after her Hide, or after `users mask`, had the term.

**Cause.** A session is masked when it is saved, and may then wait for hours.

**Fix.** A saved prompt must not change, so `gateway/masking/withdrawing.py` fails such sessions before the Hide or the rule is answered. It takes every one with no token, since a session that has an owner may still wait at its coordinator. It masks the real text again with the new term and compares, which also finds a term of which a part was masked. A repeated request repeats the step.

Sessions that are still on their way are stopped by guards in their own write. One that was drawn up unmasked is now guarded by its scopes' revisions and by the masking rules, and is drawn up again.

**Tests.** In `tests/store/test_hidden_names.py`: `test_a_hide_fails_the_unstarted_sessions…`, `test_the_retry_of_a_hide…`, `test_a_rule_fails_her_unstarted_sessions…` and `test_a_request_that_is_overtaken…`.

**Cost.** The lines fail, and are not masked again. So does a session that the firms were already reading, or one with `mask: false`. A request with a Hide makes one more read, and reads each waiting prompt of its matter once. An unmasked session's write has one more statement. None of this was timed.
