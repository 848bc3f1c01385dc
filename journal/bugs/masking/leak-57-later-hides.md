# LEAK-57: with no matter, another seed ignored a later Hide

**Found by** a model that tried the page.

**How it showed.** She continued a draft that had no matter, and hid a term there. "Try another seed" on the first draft sent the term, even if the Hide had withdrawn that draft.

**Cause.** The new request did not name the draft as a source. And a continuation shared its parent's family only if the parent had made a choice and it released nothing, so "Edit and continue" could send the term too.

**Fix.** The page names the draft as `mask_like`. A family is named after its first draft, a branch's name starts as its family's does, and a request heeds the Hides of all that are named like its sources' (`store/tables/families.py`).
A Hide that was made in a matter still binds only that matter. So if a Hide withdrew a draft and no new one binds its sibling, the page first shows what the firms would get, and says why.

**Tests.** `test_a_later_hide_binds_all_that_grows_from_the_same_draft`, and two of another seed in `test_on_the_page.py`.

**Cost and limit.** A continuation with no matter costs one more read, and a masked one now stores its family. A family that 0.4.0 founded in a continuation binds only its own drafts, as before.
