# LEAK-72: Hides missed their kin in drafts that 0.4.0 saved

**Found by** a model that attacked LEAK-61's fix across an upgrade.

**How it showed.** With no matter, a Hide that 0.4.0 had saved in a continuation did not bind another continuation of the first draft. And a new Hide stopped binding its old kin once she deleted their first draft. 0.4.0 bound neither.

**Cause.** The upgrade gave old continuations no origins. When one was continued, its origin was that of its oldest ancestor which still existed.

**Fix.** The migration to schema 8 follows each session's parents, and gives origins to every continuation, and to every first draft with choices and no matter. That replaces a walk up the parents at each request, which could neither find an old Hide nor cross a later deletion.

**Tests.** `test_old_drafts_find_the_hides_of_their_kin`, from schema 7 on both databases, and `test_a_hide_that_an_older_release_saved_binds_its_kin`.

**Cost.** The upgrade reads every session's record once more, and adds two references to each continuation. That was not timed on a large store.
Before 0.4.0 each session had its own copy of its Hides, and those now count as kin. So a term that she released further down such a line should be hidden again until she releases it once more. That follows from the code, and was not run.

**Limit.** What the old store does not hold cannot be linked: a step by `mask_like` or a quoted answer, or one that was deleted before the upgrade. Such a step's children stay linked to each other.
