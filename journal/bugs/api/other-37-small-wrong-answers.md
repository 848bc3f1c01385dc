# OTHER-37: a 500 for a huge number, and a wrong `previous_response_id`

**Found.** A tester (a model) sent 2^64 with an `Idempotency-Key`, and quoted a masked response in another.

**Cause.** The request's digest was packed before its bounds were checked. The quoted response was saved as the parent, so that its placeholders were kept.

**Fix.** The digest takes any number, and the usual check refuses it by name. The parent is only what was sent, and the quoted response comes first among the other sources.

**Tests.** `test_a_huge_number_is_refused_by_name_though_it_has_an_idempotency_key`, `test_a_response_names_only_the_previous_one_that_it_was_given`.

**Cost.** A response that only quotes another has no `parent`.
