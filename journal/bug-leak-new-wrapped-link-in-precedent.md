# A link that wrapped in a precedent was sent in part

**Found by** a tester of 0.3.0, a model.

**How it showed.** With `--precedent` or an upload, the second line of a link or an email reached the firms of a masked session. `--file` hid it.

**Cause.** The readers joined lines with a space, and masking follows a link only over a line break.

**Fix.** For those two routes, a break stays if the word before it looks like part of an address, or the word after it has an @. Publishing, training and evaluation mask nothing and join all lines as before, so ids and fingerprints do not change.

**Test.** `tests/documents/test_wrapped_addresses.py`.

**Cost.** A published file with such a break, when it is also uploaded, equals the published text only up to that paragraph. The rest is masked, and the firms read it anew.

**Tried and dropped.** Nothing else was tried.
