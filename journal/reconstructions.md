# Reconstructions

## The problem

A firm uploads K of 32,000 probabilities, and the coordinator must stand something in for the rest. Whatever it picks
becomes part of the definition of the text, so it may depend on nothing but the lists.

## Measurements

Total variation from the full blend, on 1,024 positions of the 24 stand-ins' own text, equal weights:

| | K = 8 | 32 | 64 | 320 |
| --- | --- | --- | --- | --- |
| Dropped mass | 27.5% | 16.8% | 12.3% | 4.4% |
| `renormalize`, T = 1 | 24.2% | 15.4% | 11.5% | 4.2% |
| `uniform`, T = 1 | 24.7% | 14.5% | 10.3% | 3.1% |
| `renormalize`, T = 0.8 | 12.2% | 5.9% | 3.9% | 0.9% |
| `uniform`, T = 0.8 | 12.2% | 5.8% | 3.7% | 0.8% |

We had expected about 6% at K = 32 and T = 1, from earlier n-gram prototypes. Our stand-ins have heavier tails (Kneser-Ney
smoothing, and a tenth of the mass in the prefix cache), and the skew is two and a half times that. We kept the stand-ins.

The firms drop much the same tokens, so blending hardly averages the error away: the skew is close to its bound, the dropped mass.

## Choice

`uniform` is a little closer in total variation, but it spends the dropped mass on tokens drawn evenly from the whole
vocabulary. At K = 32 and T = 1 that is one token in six, and no clause survives it. `renormalize` only ever writes a token that some firm
ranked highly, so it is the better of the two plain modes. Both stay selectable.

We did not build a tail shaped like the drafter's, since the text would then depend on the drafter.
