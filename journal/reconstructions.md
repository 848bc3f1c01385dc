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

## Measured on each mode's own text

The table above rebuilds lists along one given text. `enbanc study` (f11e8fa) lets each mode write its own text through the engine and
measures there, which is what a lawyer would get. [docs/study.md](../docs/study.md) has all rows. At K = 32 and T = 1:

| | Dropped | Skew | Junk | Accepted | Bytes a token |
| --- | --- | --- | --- | --- | --- |
| `renormalize` | 18.9% | 17.3% | 0.0% | 62.5% | 9,594 |
| `uniform` | 44.3% | 32.8% | 40.4% | 49.1% | 12,774 |
| `exact` | 0 | 0 | 3.5% | 78.6% | 2,491 |

So "`uniform` is a little closer" was wrong in practice. On its own text it is twice as far off, and two tokens in five are junk, not one in six:
a junk token leaves the n-grams with no context, their rows flatten, and more mass is dropped. `renormalize` hardly moves.

Compression also costs rounds. `renormalize` at K = 8 decides 2.25 tokens a round against 3.98 under `exact`, and uploads more bytes a
token than `exact` does. Only K = 1 and 4 undercut `exact`'s default in bytes, at a skew of 46% and 29%. That is why `exact` is the default.

Our first definition of junk was a full-blend probability under one in a million. It found only 8% junk in `uniform` at K = 1, where 83% of
the mass was spread blindly (160 tokens). We moved the line to 1/32,000, the chance of a blind pick, and show the full blend's own share beside it.

SpecFed's three bounds held at all 76,800 positions, within the codes' rounding. We could read only the paper's abstract and the opening of its introduction, so
the statements that we test are spelled out in the docs and not quoted from it.

## Checking `exact`

On the engine of d6c8ba0, 1,200,000 tokens at distinct prefixes matched the reference's blend of whole rows, 58,744 of them after a follow-up.
We ran more than a million because three quarters of greedy text loops. The reference under `renormalize` at K = 32,000 costs about 10 ms a token
against 2 ms for the engine and the whole-row reference together, so we compared 240,000 of the tokens with it as well. None differed.

Real rows seldom come near a tie, so the million says little about rounding. Two one-off searches aimed at that. Over 96 million scores with the worst
mantissas, the sweep's bound was never less than 0.013 octaves above the score. In 114,990 small cases with tied masses, tiny
weights and often rows shaped to cancel the noise, passed through the wire's encoding, the proof decided 70,984 and was never wrong.

A second reading of the same commit found three faults around the proof, none of which a run with one server a firm and constant stepping can show:
a deferred follow-up that nothing woke, a server with a low disclosure cap failing a session that its twin could serve, and a twin's
contradiction going unseen if it came after the decision.

## The million tokens, by setting

The run of `enbanc study exactness` that [the manual](../docs/study.md#is-exact-exact) sums up, recorded in 71e0a3b.

| Sessions | Tokens | Looped | Followed up | Also on full lists | Different |
| --- | --- | --- | --- | --- | --- |
| K = 1 | 300,000 | 38,880 | 52,723 | 60,000 | 0 |
| K = 4 | 300,000 | 38,927 | 4,593 | 60,000 | 0 |
| K = 8 | 300,000 | 39,694 | 1,171 | 60,000 | 0 |
| K = 64 | 300,000 | 38,846 | 257 | 60,000 | 0 |
| Temperature 0 | 200,000 | 152,576 | 12,414 | 40,000 | 0 |
| Temperature 0.5 | 200,000 | 3,468 | 11,901 | 40,000 | 0 |
| Temperature 0.8 | 200,000 | 295 | 14,877 | 40,000 | 0 |
| Temperature 1 | 200,000 | 8 | 14,988 | 40,000 | 0 |
| Temperature 1.5 | 200,000 | 0 | 3,717 | 40,000 | 0 |
| Temperature 2 | 200,000 | 0 | 847 | 40,000 | 0 |
| Equal weights | 600,000 | 86,820 | 33,711 | 120,000 | 0 |
| Uneven weights | 600,000 | 69,527 | 25,033 | 120,000 | 0 |
| All | 1,200,000 | 156,347 | 58,744 | 240,000 | 0 |
