# WRONG-14: a second `roll-out` went back to the old model

**Found by** the leads tester, a model.

**How it showed.** It printed the same sentence both times.

**Cause.** The default was the one other model that the firm offered, which after a roll-out is the old one.

**Fix.** The default is a model that no roster has had for that firm. Going back needs the model's name, and the output names the model.

**Test.** `test_a_repeated_roll_out_does_not_go_back` in `tests/gateway/test_directory_races.py`, which failed without the fix.

**Cost.** A script that went back by repeating the command must name the model.

**Tried and dropped.** Nothing else was tried.
