# STOP-92: a first forced change of members never began if the address had the new list

**Found by** a tester, a model, that attacked [the fix of STOP-85](stop-85-new-list-in-the-address.md) on real nodes.

**How it showed.** With no primary, `enbanc store members --force` waited for ever when `--store` named the wanted nodes.

**Cause.** That fix took the store's list only from a node in service, and with no primary there is none.

**Fix.** A list that a node has on its disk counts too.

**Test.** `test_a_first_change_is_forced_though_the_address_already_lists_the_new_nodes`.
