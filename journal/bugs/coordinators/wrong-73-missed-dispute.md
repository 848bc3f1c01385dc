# WRONG-73: a twin that was away during a dispute kept the faulty server's states

**Found** by a model that froze one of three linked servers while the other two came into dispute. It returned, and 2 and 3 of 9 later drafts borrowed wrong states from its cache.

**Cause.** Only the servers that were connected before the store had the dispute were told of it.

**Fix.** The store keeps the numbers of each server's last eight disputes, settled or not. A coordinator tells each of the firm's servers of them all before it seats it, and of any that it reads later. A server that has taken states drops all that it has at each number that is new to it. The case then gave 0 of 9.

**Test.** `test_a_twin_that_missed_a_dispute_drops_what_it_took`, which fails with the fix taken out.

**Cost.** One more write for each dispute.

**Limit.** A server of 0.4 heeds only a dispute that it is present for.
