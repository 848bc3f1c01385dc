# Every session ends, and ends alone

## Follow-ups that hung

At 34a7c3e a firm's answer for a node had no state of its own. "Answered" was inferred from the level and the length of the longest list so far, and a shorter
list was thrown away as stale. A server that came back with a lower cap, or a capped twin left alone, then owed a list that it could never send. The firm showed as silent,
which paused everybody.

Now each cell has a state (`coordinator/verify/states.py`, cc98bb0), and a debt is paid by any answer to the latest question. The list in the cell and the state are separate facts.

For twins with different caps we weighed two more states, "answered by the lesser server" and "withheld by it", to be promoted when the generous one goes. With three
servers each cell would also need the cap that answered it. Sending the lesser twin a new snapshot needs no state at all, and it is rare. Its answers for the old mirror, which used to
close the connection, are now ignored.

`test_every_session_ends` plays 800 seeded stories of restarts with other caps, lost twins, lag and failing models, and demands the reference's text or a reason that is true of the firm named.
The old twin test could not fail, since its generous twin never answered.

## A model that fails on one prefix

An error in the model killed the worker, and the snapshot brought the prefix back after every restart. The worker now halves a failing batch until each failure stands alone, and
reports it as that position's answer. Three things were less obvious:

- **A failure on a draft must not count.** The reference never scores that prefix, so failing the session would let the drafter change the outcome. The state only ends a session at the root.
- **A NaN can spread.** Drafts share a cache, and attention gives a hidden slot the weight 0, but 0 times NaN is NaN. So a position counts as failed only after it has failed alone, on a fresh cache.
  We reasoned this from the code and test it with a model that poisons its cache; we have not seen it in a real network.
- **Catching every error would be worse than the crash** when the whole server is broken: it would fail every session, where before the twin took over. So after a failure the worker scores the probes, and exits if those fail too.

A malformed list counts as a failure as well. Otherwise the coordinator would drop the connection, and the loop would be the same.

## What an audit can know

An audit replayed the tokens and read nothing else, so it said `verified` after the prompt's text or the provenance had been changed. It now checks the whole record first (c37c012).

Servers leave no trace in the tokens, so coordinators now register each one in the store before it may answer. Old sessions may name a server that left before the register existed. Comparing
dates would make a verdict depend on two clocks, so new sessions carry a flag, and for old ones the audit says that it cannot tell.

Listing the fields showed one more way for a session to stop the others: a stored temperature of 50 would go to the firms as terms that no worker can decode, and each would hang up. Settings are now checked before the replay.
Signing each record would catch a consistent forgery, which the audit cannot. We left it, since the keys would sit with the same operator as the store.
