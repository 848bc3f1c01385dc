# LEAK-54: WRONG-41's fix uncovered some names

**Found by** a model that attacked that fix.

**How it showed.** "Redraft the Project Heron clause" reached the firms in clear, for 8 of 8 such names. 988ffa1c hid them all.

Beside a known Quillon, "Shell Quillon, the joint venture" also kept its first word readable.

**Cause.** Any run of common words before "clause" counted as its subject. Any verb of the dictionary before a known party counted as a command, unless it was a given name.

**Fix.** A subject must follow "a" or "an", and the model must not take it for a name with no context. Ten such names scored 1.00, and the three subjects of WRONG-41 at most 0.44.
A first word is a command only if the sentence goes on after the name, its main clause has no verb such as "shall", and the model reads the word as no name in "X the supplier ." and "Ask X .".
It may fail the second, as Ban does, if a preposition such as "from" follows the name. No verb is listed.

| On texts that a model wrote | Before | After |
| --- | --- | --- |
| First words that this rule uncovers, of 96 names | 84 | 3 |
| Verbs hidden, of 20 instructions | 1 | 3 |

**Tests.** `test_a_name_that_picks_out_a_clause_stays_hidden` and `test_another_company_keeps_a_first_word_that_is_also_a_verb`.

**Cost and limit.** "The Modern Slavery clause", "a Golden Parachute clause" and the verb of "Treat Quillon as an agent" are masked until she releases them.
"Spark Quillon to pay" still reads as "Force Quillon to pay" does, since neither its shape nor the model tells them apart. `test_a_name_that_reads_just_as_an_instruction_is_hidden_whole` is expected to fail.
"Ask X ." is not asked where the rest has several words and stands alone in the same passage. That was tried, and hid the verb of "Force Quillon Ltd to stop", which 0.4.0 kept.

**Tried again, and failed.** A model chose 50 verbs that could open a company's name, and 39 that could open an instruction, and put each in "X Quillon to pay the rent". Today 12 of the names are uncovered, and 28 of the verbs stay readable.

| Further rule | Of the 12 names, still readable | Of the 28 verbs, now hidden |
| --- | --- | --- |
| No command if "to" follows the name | 0 | 28 |
| The model on "X him to pay", and on four frames like it | 12 | 0 |
| The model on "We signed with X ." | 0 | 28 |
| The same, with a threshold fitted to these 12 | 0 | 15 |

Each rule that hides the names brings WRONG-41 back for most of these verbs, so none was kept. "Engage" is in both lists: that sentence has both readings, and no rule can get both right. The preview shows the word, and she can hide it.
