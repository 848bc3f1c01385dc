# LEAK-78: a Hide stopped binding an old draft's children once that draft was deleted

**Found by** a model that attacked LEAK-72's fix.

**How it showed.** 0.4.0 had saved a draft and its child. After the upgrade she continued that draft with a Hide, and deleted it. A continuation of the child sent the term.

**Cause.** The ids of a source's ancestors became origins, and not its own.

**Fix.** Its own does too.

**Test.** `test_a_hide_binds_an_old_drafts_children_once_it_is_deleted`.

**Cost and limit.** A continuation refers to two origins for each first draft. Deleting an old draft can still cut the link to its old children, if the Hide was made in a line that did not pass through it, or if it is over 20 steps down.
