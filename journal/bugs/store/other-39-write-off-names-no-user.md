# OTHER-39: a write-off did not say whose draft it deleted

A model that was testing 0.4.0 found it.

**How it showed.** The manual says to tell the users that it names, and it named none.

**Cause.** Only a matter's loss had a user in its name.

**Fix.** The command looks the owners up in the inventory first, and prints them.

**Test.** `test_a_loss_has_an_owner_to_tell` in tests/store/test_damaged_stores.py.
