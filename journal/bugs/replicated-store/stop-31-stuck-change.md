# STOP-31: a change of members stuck, and could not be called off

**Found by** a model, testing real nodes. A newcomer's etcd ports were closed. The change waited for ever, and one crash then stopped the store.

**Cause.** The newcomer got a vote before it had shown that it could take a seat, and a joint step could only go forward.

**Fix.** A guest listens on etcd's ports, and gets its vote only once it and the wanted nodes reach each other. The command names the link. A joint step turns round by swapping its two groups, which leaves the quorums as they are.

**Test.** `test_a_newcomer_with_a_closed_port_gets_no_vote_and_the_command_says_why` and `test_a_joint_change_can_be_called_off` fail at 988ffa1c. `test_modelled_faults.py` calls changes off among other faults.

**Cost.** None measured.
