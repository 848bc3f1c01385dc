# LEAK-72: Hides missed their kin in drafts that 0.4.0 saved

**Found by** a model that attacked LEAK-61's fix across an upgrade. **Partly fixed.**

**How it showed.** With no matter, a Hide that 0.4.0 had saved in a continuation did not bind another continuation of the first draft. And a new Hide stopped binding its old kin once she deleted their first draft. 0.4.0 bound neither.

**Cause.** The upgrade gives old continuations no origins. When one is continued, its origin was that of its oldest ancestor which still existed.

**Fix.** The ids of its 20 oldest ancestors become origins too, that of a deleted parent included: `test_a_later_hide_binds_across_steps_that_an_older_release_saved`.

**Open.** The old Hide binds only its own line, until that line is continued. `test_a_hide_that_an_older_release_saved_binds_its_kin` is expected to fail.
No fix was tried. The upgrade would have to read each such continuation's first draft, and add its origin to the session's row and references.
