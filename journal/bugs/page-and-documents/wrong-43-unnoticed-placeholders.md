# WRONG-43: some made-up placeholders got no warning

**Found by** a model that tried the page in Chromium, on real models.

**How it showed.** Nothing pointed out [Company 1] when the request had nothing to hide, [Full Name], or a placeholder in the unreached rest of a revision.

**Cause.** The search was skipped for a session with no masks, wanted a number or one of our own kinds, and covered only what the session had written.

**Fix.** Every masked session is searched, in its stream too. Words in square brackets count if they start with a capital. A revision's whole clause is searched.

**Tests.** The first two in `tests/gateway/page/test_what_it_says.py`, in Chromium. There was no script to rerun.

**Cost and limits.** [Reserved] and her own blanks are pointed out too. Lower-case brackets, such as [sic] and [insert date], are not, nor is anything in an unmasked session.
