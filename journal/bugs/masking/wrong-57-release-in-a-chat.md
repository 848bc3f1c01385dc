# WRONG-57: a chat's release lasted one turn

**Found by** a tester (a model). It came with the fix of LEAK-28, and was never released.

**Cause.** A chat's ids were taken oldest first, so each turn joined the first turn's family, where the Hide still stood.

**Fix.** The latest answer is the nearest source.

**Test.** `test_a_release_in_a_chat_holds_for_its_later_turns`.
