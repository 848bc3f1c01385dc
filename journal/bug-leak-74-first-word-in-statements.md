# LEAK-74: a company's first word stayed readable in plain statements

**Found by** a model that attacked [LEAK-54's fix](bug-leak-54-clause-subjects.md).

**How it showed.** Beside a known Quillon, "Spark Quillon further agrees to pay" sent "Spark", in 25 of 60 statements. 988ffa1c hid them all.

**Cause.** A sentence counted as an instruction unless its verb was an auxiliary, or came right after the name.

**Fix.** It is a statement if a finite verb, "and" or "or" stands anywhere before its first preposition. The tester's script now finds 0 of 60.

**Test.** `test_a_statement_is_no_instruction_whatever_stands_before_its_verb`.

**Cost and limit.** An instruction's verb is hidden before two parties, or before a noun that could be a verb, as in "Curb Quillon's payment terms". That follows from the rule, and was not counted.
After another first sentence, "Engage" stayed readable in "Engage Quillon and its lenders agree". It did so with this whole rule off too, so the model does not take it for a name there.
