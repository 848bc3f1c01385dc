# Checking from outside

## The problem

Tests written beside the code share its assumptions. `tests/independent/` was written from the brief and the manual alone, to
see whether the product does what its pages say.

## Choices

**Freeze a firm, then read back.** Comparing final texts cannot show a lost commit, because the seed writes the same token
again. With one firm frozen nothing can be written, so the store must still have all that clients saw. After a blackout that
firm's worker is frozen as it starts, before it can connect.

**Rules without a clock.** "No token while a firm is away" needs an allowance for tokens in flight, and on a busy machine no
allowance is safe. The rule used is that a session submitted during the fault shows no token before its end. Older sessions are
covered by the reference, which a partial blend would not match.

**A pool of requests.** The reference is much slower than the cluster. Clients draw from as many requests as there are lanes,
so every session is compared and none is sampled.

**A third node is frozen before a disk is lost.** Otherwise all three have every commit, and any winner of the election is right.

## What happened

No finished run showed a breach. The first with the replicated store had 3 firms, 40 lanes and all 28 faults: 836 sessions and
186,416 tokens. The later ones are in [the guarantees](../docs/guarantees.md#results).

The first run at full size (`59bb5fe`) never reached its faults. It had 18 cores of a machine whose load average passed 150. Clients
got 901 tokens in about 240 s and no session ended. Coordinators took sessions from each other 44 times and lost over 300 links, and workers
logged 4 s of silence from them. `00e7291` backs off takeovers, and `5891f41` lets a worker wait for a slow coordinator. The run
on `beb979b`, which has only the first, went through while the load fell from 134 to 28. The collapse has not been tried again at its own load.

Following the manual by hand found what the recorder could not:

| Found | Outcome |
| --- | --- |
| After `rosters remove`, a restarted `up` never became ready | Fixed in `60175a1` |
| `enbanc reference` took a request with no seed, and printed a text that nobody could reproduce | Fixed in `bb87de8` |
| The runbook's steps for an absent firm ended in a refusal, because seating it again rebuilt the retired roster | Fixed in `1d37ee4` |

A node that came back with a disk from an earlier timeline tried to follow the primary for 20 s before it copied the database.
Commits went on meanwhile, on the other two.
