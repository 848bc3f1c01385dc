# WRONG-34: parked states came back in the wrong form

**Found** by a model that tested firms' back ends. One whose `export` gives the bits of its floats passed the check, and with `open_tokens` committed wrong tokens in 8 of 8 sessions.

**Cause.** The pool took states out with `export` and put them back with `restore`. Parked states also mixed with saved ones, through loans and twins.

**Fix.** Where there is parking, every state outside the model has one form: `export` gives it and `absorb` takes it. The case then gave 0 of 8.

**Test.** `test_parked_lent_and_absorbed_states_all_come_back_in_the_form_that_they_left_in`.

**Cost.** One more copy of a text's states when it is brought back. With parking, the prefix cache holds exported arrays, and none in the back end's own form.
