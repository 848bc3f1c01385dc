# LEAK-72: Hides missed their kin in drafts that 0.4.0 saved

**Found by** a model that attacked LEAK-61's fix across an upgrade. **Partly fixed** here, and [wholly later](../../lasting-hides.md#the-upgrade).

**How it showed.** With no matter, a Hide that 0.4.0 had saved in a continuation did not bind another continuation of the first draft. And a new Hide stopped binding its old kin once she deleted their first draft. 0.4.0 bound neither.

**Cause.** The upgrade gives old continuations no origins. When one is continued, its origin was that of its oldest ancestor which still existed.

**Fix.** The ids of its 20 oldest ancestors become origins too, that of a deleted parent included: `test_a_later_hide_binds_across_steps_that_an_older_release_saved`.

**Open.** The old Hide binds only its own line, until that line is continued. `test_a_hide_that_an_older_release_saved_binds_its_kin` is expected to fail.

**Tried, and undone.** A step of the migration followed each session's parents, and gave origins to every old continuation. The tester's script then passed. But releases before 0.4.0 copied a matter's Hides into each continuation, and the store does not say which are copies. They then bound other drafts as kin, and hid terms that she had released. `test_her_choices_hold_after_an_upgrade` failed from both such releases. An upgrade must not change her choices, and 0.4.0 never bound these kin.
