# LEAK-61: a later Hide did not reach back across every step

**Found by** a model that attacked LEAK-57's fix.

**How it showed.** She continued a draft with no matter unmasked, continued that, and hid a term. "Try another seed" on the first draft sent the term.
The same holds if the step or the first draft has a matter, or if the first draft was only a second source.

**Cause.** Such a step stores no family, so the Hide's family is not named after the first draft.

**Fix.** Every continuation, masked or not and in any matter, refers to the *origins* of all its sources: one empty scope for each first draft. A request heeds the Hides of every family whose sessions refer to one of its origins. Two drafts with a common ancestor have a common first draft, so no step can break the link. Families' names no longer mean anything.
An origin is a digest of the first draft's words. So alternatives share one, which they did not before: a Hide in the continuation of one missed the others. A continuation that 0.4.0 saved is followed up its parents.
"Try another seed" now names its draft as a source even if that has a matter.

**Tests.** `test_a_later_hide_binds_across_any_step`, and the four after it in `tests/gateway/masking/test_lines.py`. One plays random histories against the rule. The model in `test_choice_orders.py` forbade a Hide from another line, and now demands those of kin.

**Considered.** Every Hide with no matter could bind all her continuations. That is shorter, but one Hide would mask her unrelated chats, and 10,000 would refuse them all for good.

**Cost.** Each continuation takes its user's lock, and its read and its write both scan the references to its origins. On PostgreSQL, on a busy machine, the read took 3 to 8 ms, and the write 8 to 10 ms where a plain one took 3 to 5. Both grow with the drafts that began with the same words, which was not timed. The digest stays while any continuation does.

**Limit.** 0.4.0 kept no link for `mask_like` or a quoted answer, so those old steps link nothing.
