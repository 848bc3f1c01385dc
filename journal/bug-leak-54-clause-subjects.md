# LEAK-54: WRONG-41's fix uncovered some names

**Found by** a model that attacked that fix. **Partly fixed.**

**How it showed.** "Redraft the Project Heron clause" reached the firms in clear, for 8 of 8 such names. 988ffa1c hid them all.

**Cause.** Any run of common words before "clause" counted as its subject.

**Fix.** Only one after "a" or "an" does. Such a name still stays readable there.

**Test.** `test_a_name_that_picks_out_a_clause_stays_hidden`.

**Open.** Beside a known Quillon, "Shell Quillon, the joint venture" loses its first word to the rule for verbs. `test_another_company_keeps_a_first_word_that_is_also_a_verb` shows it. No fix was tried.

**Cost.** "The Modern Slavery clause" is masked again, until she releases it.
