# STOP-65: a spare model that went wrong ended the worker

**Found** by a model, from reading [WRONG-35's fix](wrong-35-probes.md). A model that was loaded ahead of its roll-out failed its probes, and the server exited, although the roster's model was sound.

**Cause.** Every failed probe ended the process.

**Fix.** A model that no roster needs is dropped and no longer offered, and the others are probed at once. Loading it again after a minute caused [WRONG-75](wrong-75-reloaded-spare.md).

**Test.** `test_only_a_model_that_is_in_use_ends_the_server_by_going_wrong`.
