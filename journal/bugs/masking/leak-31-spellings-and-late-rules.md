# LEAK-31: a rule or a revocation missed its user

**Found by** three testers (models).

**How it showed.** `users mask --firm firm-07` missed a user of "Firm-07". `users revoke jo@firm.test` missed "Jo@Firm.test". A delayed `--off` removed a later rule.

**Cause.** The import compared folded names, and all else exact ones. A rule was written with no condition.

**Fix.** `domain/people.py` has the one folding. SQL cannot fold Unicode alike in both databases, so the statement that checks a key returns all firms' rules, and Python compares. Stored users and rules need no migration. A rule is written together with its mark of change, and only if no mark has been added since the gateway looked.

**Tests.** `test_a_firms_rule_holds_in_every_spelling`, `test_a_late_write_of_off_spares_a_later_rule` and `test_an_address_names_her_users_whatever_its_capitals`.

**Cost.** Each check of keys returns a row for each firm that has a rule.
