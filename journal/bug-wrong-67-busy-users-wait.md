# WRONG-67: a user with many queued sessions was told too short a wait

**Found by** a model, before 0.4.0, whose README listed it.

**How it showed.** Others' later sessions passed hers, so she waited longer than she had been told.

**Cause.** The estimate missed those that arrive at other gateways.

**Fix.** It counts arrivals at every gateway.

**Tests.** `test_a_user_with_many_sessions_is_told_of_those_who_will_pass_her` and `test_she_is_promised_no_wait_until_a_queue_has_shown_what_the_others_leave`.

**Cost.** At the start of a queue she gets no estimate.
