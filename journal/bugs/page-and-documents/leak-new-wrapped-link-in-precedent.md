# A link that wrapped in a precedent was sent in part

**Found by** a tester of 0.3.0, a model.

**How it showed.** With `--precedent` or an upload, the second line of a link or an email reached the firms of a masked session. `--file` hid it.

**Cause.** The readers joined lines with a space, and masking follows a link only over a line break.

**Fix.** For those two routes, a break stays if the word before it looks like part of an address, or the word after it has an @. Publishing, training and evaluation mask nothing and join all lines as before, so ids and fingerprints do not change.

**Test.** `tests/documents/test_wrapped_addresses.py`. Its email that wraps twice failed, in all three formats, when only the last break before an @ was kept.

**Cost.** It caused `bug-wrong-new-published-file-does-not-match.md` and `bug-leak-new-name-below-a-link.md`, both fixed.

**Tried and dropped.** Nothing else was tried.
