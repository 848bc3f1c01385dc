# A published file did not match its own upload

**Found by** a tester of the readers' fixes, a model.

**How it showed.** A published Word file had an email beside a line break. Uploaded or given to `--precedent`, it started cold, got 35 placeholders and gave another text for the same seed.

**Cause.** Those two routes keep such a break for masking, and publishing makes it a space.

**Fix.** Both routes now look for a published precedent that starts as the joined text does, and use its spelling for the paragraphs that they share (`domain/published.py`). Later paragraphs keep their breaks and are masked. Published texts and ids stay as they were.

**Test.** `test_a_published_file_still_matches_and_what_is_added_to_it_is_masked` in `tests/documents/test_wrapped_addresses.py`.

**Cost.** For a file with such a break, an upload reads the store, and the command lists the precedents and fetches those that start alike. A file that is uploaded before it is published must be uploaded again to match.

**Tried and dropped.** Undoing the kept breaks was weighed and not done: it would send the tails of wrapped links again.
