# The path of a link with no scheme, or with capitals, was sent

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** `acme.sharepoint.com/sites/kestrel` kept its path, and an upper-case link was sent whole. An email that wrapped at a hyphen before its @ kept its first part.

**Cause.** The patterns knew only lower-case `http`, `https` and `www`, and a bare site took no path.

**Fix.** A link has any scheme in any case, or is a known site with a path. An email may wrap after any hyphen.

**Test.** Six more cases of `test_a_link_or_a_wrapped_email_is_hidden_whole` in `tests/gateway/masking/test_finding.py`, which failed without the fix.

**Cost.** None. Links that wrap or are very long were [mended later](leak-new-wrapped-links.md).

**Tried and dropped.** Nothing else was tried.
