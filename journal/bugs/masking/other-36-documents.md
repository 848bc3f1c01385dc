# OTHER-36: the documents contradicted each other, and had lost safeguards

**Found by** a model that listed 988ffa1c's promises.

**How it showed.** Pages disagreed in 15 places, as when one said "never" or "for good" and another named an exception. Nine groups of safeguards were no longer stated.

**Cause.** The manual was shortened without moving what still held.

**Fix.** The safeguards are back in a sentence each, and guarantees.md states once which faults of a server go unseen.

Another model then compared all 24 with the manual, the changelog, `--help` and the OpenAPI summaries. Two safeguards were still missing: that a server which was away is told of deletions, and that nothing shows whether another user has sent a prompt.
The help of `archive_days`, `max_entries`, `ca revoke` and `--revive-deleted` lacked what the manual says. All are mended.

| Safeguard | How it was checked |
| --- | --- |
| Hidden spellings, and masked streams | `test_hiding.py` and `test_revealing.py` passed |
| Text at the firms, and private caches | `worker/test_cache.py` passed. The code was read for returning servers, the drafter, and the gateway's caches of names and affinities |
| Backups and restores | The test of wrong `--removals` passed. Those of half-restored stores were not run |
| What is no damage, and the page's safeguards | Tests exist for a full disk, signing out, refusals and a second press, and were not run. `failover_after_s` was not checked |
| The admin's log, and TLS 1.3 | The code was read. The last admin key's test was not run |
| `disclosed.jsonl`, and SIGTERM | The tests of the record, of leaving and of drains passed |
| Four fifths of the others' speed | [Measured earlier](../../fair-shares.md#the-benchmark-summed-up), and not again |

**Test.** `test_the_manual_names_only_files_headings_and_tests_that_exist` checks only links and names.

**Left.** Several pages agree only because each now names the exception, which the product still has: a faulty server, a failing archive, a session with no copy, a flood, and a restart's further scores.
`ca revoke` and the page's Delete dialog no longer say "for good", since a restore can undo either.

The fixes of WRONG-42 and WRONG-62 had left no test in which a stopped revision strikes deleted words. `test_a_stopped_revision_strikes_a_deleted_phrase_once_it_has_repeated_a_later_sentence` and `test_a_stopped_revision_strikes_a_deleted_passage_once_it_is_finished` now do.

**Cost.** None.
