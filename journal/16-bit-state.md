# Keys and values in 16 bits

## The problem

Keys and values were float32: 256 KiB a token for an 8-billion-parameter model, twice what other engines keep, and twice the bytes between a firm's servers.

## The choice (`ae91857`)

The products could already read bfloat16, which never overflows. We took float16 for its three further bits, without building both: a rounding error can tip
a choice of experts, so it is worth keeping small. Rounding is done in integers. Widening is exact, by the processor or by integer steps, and a test compares the two.
A token reads its own keys as they were stored, so a restored cache equals a fresh one.

The first draft turned a value beyond 65,504 into NaN. One odd prompt could then have failed a whole pass, and paused every firm. Such a value is now clipped, and
`enbanc worker check` fails a model that this harms. The check reads only a few short texts, so a pass also counts the tokens that it clips, and the worker logs them
at the first and at each doubling.

| On held-out legal text | SmolLM2-135M-Instruct, 2,000 positions | Granite 3.1 1B-A400M (experts), 1,000 |
| --- | --- | --- |
| Total variation from float32: median, worst | 0.0002, 0.003 | 0.0005, 0.15 |
| Loss in nats: float32, float16 | 2.19513, 2.19510 | 2.30149, 2.30161 |

SmolLM2's state went from 46,080 bytes a token to 23,040. A token after 2,000 took 19.6 ms of processor time against 26.6: one thread, medians of 59 in alternation, on a machine at a load of 60.

The check first allowed 16-bit state 0.1 at each prefix, since tiny mixtures reached 0.04. Granite's 0.15 showed that this would now and then fail a sound model for good.
So it holds the same graph with float32 state to the old limit at every prefix, and the 16-bit scores only at the median.

## Old rosters

Every model has a new fingerprint. The width is a property of a cache, so one copy of the weights and one program serve the old fingerprints too, with float32
caches and the context cut at the first window, within which a window changes nothing. A test runs `e57d2b1` itself, and demands its fingerprints, contexts, probes, rows and states.
This ties the steps of those networks. Strided slices, which take a step for each element, are therefore gathered only in networks with experts.

The old caches have their own budget, as a second model's do. In a shared budget of tokens, an upgraded server with an old roster would have taken twice its memory.

An operator moves a firm by naming the new fingerprint. Were it listed as a new model, a bare `rosters roll-out` would become ambiguous, or choose the old weights.

## What it costs

Given states are tested by computing the last one again. Rounding hides small damage from that test, and a window hides damage before it.
