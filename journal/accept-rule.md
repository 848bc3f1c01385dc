# The accept rule

## The problem

A session's text must equal a single-machine run given only the seed, K and the roster. The usual speculative
sampling accepts a draft token with probability `min(1, b/q)` and otherwise samples the residual. Its output has the
right distribution, but which text a seed gives depends on the drafter, the draft length and where each round
happened to end. A crash that cut a round short would change the text.

## Options

First draft token accepted, on 1,024 positions of the 24 stand-ins' own text (32 held-out prompts, 12 draws a position):

| Rule | T = 1 | T = 0.8 | Text independent of the drafter |
| --- | --- | --- | --- |
| Ratio test (the best possible for one guess) | 79.1% | 77.4% | no |
| Shared Gumbel noise, accept if equal | 74.7% | 74.0% | yes |
| The same, either of the drafter's best two | 87.1% | 86.5% | yes |
| One shared uniform through the inverse CDF | 48.3% | 59.0% | yes |

We chose shared Gumbel noise. It gives up three or four points, and in return the token is a pure function of the prefix:
drafts, trees, batching and crashes can change only the speed, and the reference is a loop with no drafter.

## Getting equal bits

- **The code is a minifloat, not a true logarithm.** A true logarithm needs `log` or a table search. Cutting a float32
  to ten bits of mantissa is an add and a shift, and is as fine (one part in 2,000).
- **Scores are one float product of an integer sum and a tabled boost.** We first meant to compare integer logarithms.
  That needs a logarithm of every sum and coarsens ties. A single IEEE multiplication is the same on every machine and is
  monotonic in the sum, which is all that a bound needs.
- **The tables come from `log` and `exp2` at import.** That is safe only because no entry lies within 10^-6 of a rounding
  tie, which a test asserts.
- **`renormalize` leaves a complete list alone.** Rounded masses sum to 1 only to about 10^-4. Scaling full lists would
  have made "K = 32,000" differ from the plain sum of the firms' rows.

## The cost of the noise

Ranking under noise hashes all 32,000 tokens at every position. We expected 2 microseconds with AVX-512 and measured 8.9 for the
sweep. Numba widens every integer operation to 64 bits, and casts back to `uint32` did not undo it; nor did an intrinsic for
the multiplication alone, because LLVM widened that again. Writing the whole hash as one LLVM intrinsic gave 32-bit lanes.
Selecting 4 entries went from 15.7 to 10.3 microseconds a row (on a busy machine). Fusing the sweep with the column maxima was no faster
(6.9 against 5.7 + 1.5).

We considered, and did not build, hierarchical noise (a minimum for each block of 64 tokens, then offsets), which would let
a worker skip blocks. For a Zipf-shaped row and 16 entries we estimated that half the blocks would still be opened.
