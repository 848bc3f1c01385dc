# STOP-85: a first change of members never began if the address already had the new list

**Found by** a model that was testing real nodes. Another reproduced it.

**How it showed.** `enbanc store members` waited for ever when `--store` named the wanted nodes.

**Cause.** Until the first change, no list has a version. So the command took its own address for the store's members, and believed that the change had begun.

**Fix.** It goes by the list of a node that is in service.

**Test.** `test_a_first_change_begins_though_the_address_already_lists_the_new_nodes`. On real nodes the change now finishes.
