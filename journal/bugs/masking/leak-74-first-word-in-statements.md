# LEAK-74: a company's first word stayed readable in plain statements (partly open)

**Found by** a model that attacked [LEAK-54's fix](leak-54-clause-subjects.md).

**How it showed.** Beside a known Quillon, "Spark Quillon further agrees to pay" sent "Spark", in 25 of 60 statements. 988ffa1c hid them all.

**Cause.** A sentence counted as an instruction unless its verb was an auxiliary, or came right after the name.

**Fix.** It is a statement if its main clause has "and", "or", or a word that may be a finite verb and follows no article or possessive. The tester's script now finds 0 of 60.

**What failed.** Looking only up to the first preposition. A model that read the change suggested "in turn agrees" and "as Tenant pays", and 10 of 20 such statements leaked.

**Test.** `test_a_statement_is_no_instruction_whatever_stands_before_its_verb`.

**Cost and limit.** An instruction's verb is hidden before two parties, or before a noun that could be a verb, as in "Curb Quillon's payment terms". That follows from the rule, and was not counted.
After another first sentence, "Engage" stayed readable in "Engage Quillon and its lenders agree". It did so with this whole rule off too, so the model does not take it for a name there.
One of those 20 further statements still leaks, again with "Engage", probably for that reason. `test_a_statements_first_word_is_hidden_though_it_is_mostly_a_verb` is expected to fail.
