# WRONG-68: a user with many queued sessions was told too short a wait

**Found** by the model that made [the check of overload](../../overload-fault-check.md). In the gate's model with three gateways, she was told 26 s and waited 315 s.

**Cause.** The estimate expected only those to pass her who came to her own gateway. And before any queue had formed, it rested on a guess of the cluster's output.

**Fix.** Arrivals are counted from the store. While others would take much of the output, she is promised no wait in a queue's first 5 s.

**Tests.** `test_a_user_with_many_sessions_is_told_of_those_who_will_pass_her` and the one after it. It was not run on real processes.
