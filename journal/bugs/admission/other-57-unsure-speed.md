# OTHER-57: bulk work had no limit on reading while the servers were unsure of their speed

**Found by** a model that checked the fix for OTHER-55 on a real cluster.

**How it showed.** Beside six lawyers, 15 bulk prompts of 3,900 tokens started in one review, and the lawyers fell from 12 tokens/s to 4. Other runs had such bursts, and read for up to 28% of the time.

**Cause.** A server whose latest passes were all alike cannot tell what a token costs, and reports 0. If every server did, the gate took reading to be free.

**Fix.** A gateway keeps the last figure that each server could tell.

**Test.** `test_bulk_work_keeps_to_its_share_while_the_servers_are_unsure_of_their_speed`. OTHER-55's script and its control then read for 3% of the time, in one run each.

**Cost.** A wrong figure lasts until the server has another. A gateway that has heard none yet still sets no limit.
