# A crashed coordinator's caches were not counted

**Found by** the core tester, a model.

**How it showed.** After one of two coordinators was killed and restarted, a server was asked to hold 6,717 tokens of 6,000, and 3 of 5 sessions failed.

**Cause.** The server kept the lost coordinator's caches for 120 s, and gave the restarted one its whole share again. The heir had no room in its own share to reopen them.

**Fix.** Orphans count against the model's pool, and the oldest end as soon as open sessions need their room. The heir can [lease](stop-4-big-sessions-not-alone.md) what the lost coordinator had. One that is frozen, and so still connected, loses its hold after 3 s of silence. Published precedents were not counted either: one is now read only while it fits beside the open sessions.

**Test.** `test_orphans_give_way_to_open_sessions_and_only_then`, `test_a_lost_coordinators_caches_make_way` and `test_a_precedent_is_not_read_at_the_cost_of_an_open_session`. Each failed with the fix switched off. The tester's script now peaks at 5,391, and 5 of 5 finish.

**Cost.** An orphan that went early is read again, unless the prefix cache has it. Precedents stay cold for longer at a full server.

**Tried and dropped.** Nothing else was tried.
