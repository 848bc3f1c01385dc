# OTHER-24: the status missed a cut between the standbys

**Found by** a model, testing real nodes. The status was clean, and stopping the primary then stopped the store.

**Cause.** Nothing looked at the links between nodes that answered.

**Fix.** Each node publishes whether it reaches all four ports of each other one. The status and a change of members both go by that.

**Test.** `test_the_status_names_a_cut_between_the_standbys` fails at 988ffa1c.

**Cost.** Three empty connections to each peer every 2 s.
