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
measures there, which is what a lawyer would get. [The tables below](#the-study-in-full) have all rows. At K = 32 and T = 1:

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

## The study in full

enbanc study --plots docs/study

For each reconstruction, K and temperature, 24 equal firms continue the same 32 held-out prompts by 100 tokens. Each
row below is a mean over the 3,200 positions of the text *that its own setting wrote*. A rate near 75% is thus uncertain by
1.5 points or more. The run takes 15 minutes of CPU on a busy AMD EPYC, shared among `--processes`. `--k` and `--temperature` can be
repeated. `--plots` needs Matplotlib, which `./run test` installs.

| Column | Meaning |
| --- | --- |
| Dropped | The weighted dropped mass, as a session reports it. |
| Skew | Total variation between the rebuilt blend and the full one, both tempered. For `exact` it is 0 by definition, which the next column tests. |
| Changed | Tokens that are not what the full blend picks after the same prefix, under the same noise. |
| Junk | Tokens to which the untempered full blend gives less than 1/32,000. The full blend writes some too: see the `exact` rows. |
| Accept if equal | How often the drafter's pick under the shared noise is the token written. This is the rule in use. |
| Ratio test | The chance that the usual ratio test would accept a draft there. It is not used, because [its text depends on the drafter](accept-rule.md). |
| Tokens a round | Tokens decided for each round of drafts, with every firm on time. |
| Follow-ups | Tokens whose first lists proved nothing. |
| Bytes a token | All firms' payloads, rejected drafts included, without framing or TLS. `enbanc bench` counts on the link. |

The drafter is the stand-ins' `trigram`. The last three columns depend on how the engine drafts, and are from the first scheduler (`34a7c3e`). The others depend only on the
rule and the models. With only 32 sessions the trees are much larger than at the peak, so the bytes are too.

### Temperature 0.8

| Reconstruction | K | Dropped | Skew | Changed | Junk | Accept if equal | Ratio test | Tokens a round | Follow-ups | Bytes a token |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `exact` | 1 | 0.0% | 0.0% | 0.0% | 0.4% | 73.1% | 77.5% | 5.35 | 27.97% | 9,168 |
| `exact` | 4 | 0.0% | 0.0% | 0.0% | 0.4% | 73.1% | 77.5% | 5.41 | 2.75% | 5,269 |
| `exact` | 8 | 0.0% | 0.0% | 0.0% | 0.4% | 73.1% | 77.5% | 5.41 | 0.50% | 6,784 |
| `exact` | 32 | 0.0% | 0.0% | 0.0% | 0.4% | 73.1% | 77.5% | 5.41 | 0.16% | 9,269 |
| `exact` | 64 | 0.0% | 0.0% | 0.0% | 0.4% | 73.1% | 77.5% | 5.41 | 0.16% | 9,269 |
| `exact` | 320 | 0.0% | 0.0% | 0.0% | 0.4% | 73.1% | 77.5% | 5.41 | 0.16% | 9,269 |
| `renormalize` | 1 | 52.4% | 31.8% | 33.2% | 0.0% | 57.2% | 58.4% | 3.63 | 0.00% | 3,496 |
| `renormalize` | 4 | 32.9% | 16.0% | 18.6% | 0.0% | 64.8% | 68.9% | 4.34 | 0.00% | 5,896 |
| `renormalize` | 8 | 26.5% | 11.5% | 13.3% | 0.0% | 67.8% | 71.2% | 4.74 | 0.00% | 8,654 |
| `renormalize` | 32 | 16.3% | 5.6% | 5.6% | 0.0% | 69.4% | 73.7% | 4.85 | 0.00% | 27,371 |
| `renormalize` | 64 | 12.3% | 3.8% | 4.4% | 0.0% | 71.5% | 75.7% | 4.51 | 0.00% | 29,048 |
| `renormalize` | 320 | 4.7% | 1.0% | 1.3% | 0.0% | 72.4% | 77.4% | 3.40 | 0.00% | 44,924 |
| `uniform` | 1 | 69.4% | 46.8% | 52.0% | 33.5% | 42.4% | 48.0% | 2.37 | 0.00% | 5,333 |
| `uniform` | 4 | 45.2% | 25.6% | 30.5% | 15.5% | 57.4% | 62.5% | 3.33 | 0.00% | 7,623 |
| `uniform` | 8 | 35.1% | 17.8% | 22.2% | 10.0% | 62.1% | 67.5% | 3.86 | 0.00% | 11,108 |
| `uniform` | 32 | 18.6% | 7.0% | 8.3% | 3.4% | 69.7% | 74.1% | 4.82 | 0.00% | 26,921 |
| `uniform` | 64 | 14.2% | 4.7% | 6.8% | 2.6% | 70.2% | 75.0% | 4.39 | 0.00% | 29,103 |
| `uniform` | 320 | 5.2% | 1.1% | 1.7% | 0.7% | 71.8% | 77.1% | 3.36 | 0.00% | 45,111 |

### Temperature 1

| Reconstruction | K | Dropped | Skew | Changed | Junk | Accept if equal | Ratio test | Tokens a round | Follow-ups | Bytes a token |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `exact` | 1 | 0.0% | 0.0% | 0.0% | 3.5% | 78.6% | 80.8% | 6.08 | 24.69% | 7,448 |
| `exact` | 4 | 0.0% | 0.0% | 0.0% | 3.5% | 78.6% | 80.8% | 6.30 | 2.47% | 4,399 |
| `exact` | 8 | 0.0% | 0.0% | 0.0% | 3.5% | 78.6% | 80.8% | 6.26 | 0.72% | 5,605 |
| `exact` | 32 | 0.0% | 0.0% | 0.0% | 3.5% | 78.6% | 80.8% | 6.29 | 0.22% | 8,042 |
| `exact` | 64 | 0.0% | 0.0% | 0.0% | 3.5% | 78.6% | 80.8% | 6.29 | 0.22% | 8,042 |
| `exact` | 320 | 0.0% | 0.0% | 0.0% | 3.5% | 78.6% | 80.8% | 6.29 | 0.22% | 8,042 |
| `renormalize` | 1 | 54.1% | 45.9% | 47.3% | 0.0% | 46.1% | 46.9% | 2.78 | 0.00% | 4,749 |
| `renormalize` | 4 | 34.8% | 29.4% | 31.5% | 0.0% | 55.5% | 59.6% | 3.40 | 0.00% | 7,159 |
| `renormalize` | 8 | 29.2% | 25.4% | 27.6% | 0.0% | 56.6% | 62.8% | 3.59 | 0.00% | 11,106 |
| `renormalize` | 32 | 18.9% | 17.3% | 18.8% | 0.0% | 62.5% | 68.7% | 4.09 | 0.00% | 30,501 |
| `renormalize` | 64 | 14.8% | 13.8% | 14.1% | 0.0% | 64.8% | 71.1% | 3.83 | 0.00% | 34,539 |
| `renormalize` | 320 | 7.2% | 7.0% | 7.0% | 0.0% | 70.7% | 75.6% | 3.22 | 0.00% | 43,374 |
| `uniform` | 1 | 85.7% | 64.8% | 70.7% | 76.9% | 28.8% | 34.0% | 1.92 | 0.00% | 6,196 |
| `uniform` | 4 | 71.4% | 53.8% | 62.7% | 64.8% | 34.9% | 42.3% | 2.14 | 0.00% | 10,957 |
| `uniform` | 8 | 63.7% | 47.7% | 57.8% | 58.0% | 38.4% | 47.0% | 2.29 | 0.00% | 16,572 |
| `uniform` | 32 | 44.3% | 32.8% | 43.9% | 40.4% | 49.1% | 57.6% | 2.81 | 0.00% | 43,645 |
| `uniform` | 64 | 34.1% | 24.9% | 35.4% | 31.7% | 54.5% | 63.4% | 2.94 | 0.00% | 41,946 |
| `uniform` | 320 | 12.7% | 8.4% | 13.7% | 11.7% | 69.1% | 75.2% | 3.08 | 0.00% | 44,496 |

### What the tables show

- Under `exact`, K changes only the cost. K = 1 saves few bytes and adds many follow-ups, and any K from 32 up is the same.
- A small K in a plain mode lowers acceptance, so it takes more rounds and gives back part of what it saves. Above K = 32, tokens a round
  fall again, because the engine gives long lists smaller trees.
- `uniform` feeds on itself. After a junk token the firms are less sure, so they drop more mass, which makes more junk.
- `renormalize` writes no junk because it loses the rare words too.

### SpecFed's bounds

The two plain reconstructions are those of SpecFed (Zheng et al., [arXiv 2604.25777](https://arxiv.org/abs/2604.25777)), which bounds
each firm's error, the blend's and the change in acceptance. The study tests these statements at every position, on untempered distributions:

| Bound | Statement |
| --- | --- |
| Firm | A firm's L1 error is exactly twice the mass that it left out under `renormalize`, and at most that under `uniform`. |
| Blend | The blend's L1 error is at most the weighted sum of the firms'. |
| Acceptance | Acceptance under the ratio test moves by at most half of the blend's L1 error. |

Rounded to 16-bit codes, a row sums to 1 only within 2^-11, so a bound counts as held up to an excess of 2^-10, or 9.8e-04. All hold.
The largest excesses over 76,800 positions:

| Reconstruction | Firm | Blend | Acceptance |
| --- | --- | --- | --- |
| `renormalize` | 3.8e-04 | 8.9e-16 | 1.0e-04 |
| `uniform` | 2.6e-04 | 4.4e-16 | 9.6e-05 |

### Is `exact` exact?

enbanc study exactness

Every session has its own prompt and seed and writes 200 tokens. Sessions run 25 at a time, and each of the 24 firms sits out
one turn in ten. The tokens are spread evenly over all 48 combinations of K, temperature and weights. Under uneven weights
each firm has half the weight of the one before, so the last has one part in four million.

Each token is compared with the reference's blend of whole rows, which uses no list and no proof. A fifth are also compared with
the reference under `renormalize` at K = 32,000, which is five times as slow. `--full-lists 1` does that for all.

| Tokens | Looped | Followed up | Also on full lists | Different |
| --- | --- | --- | --- | --- |
| 1,200,000 | 156,347 | 58,744 | 240,000 | 0 |

A token is *looped* if it ends an 8-gram that its session had already written, as greedy text mostly does. All 1,200,000 prefixes
are distinct, but a looped token is a weak new case. Without those, 1,043,653 remain. The run takes 80 minutes of CPU on a busy AMD EPYC.

[That run](reconstructions.md#the-million-tokens-by-setting) had no disclosure cap. At the default cap, `--tokens 96000 --full-lists 0` followed up 4,884 tokens, and none differed.

The tests repeat this with another seed: 1,440 tokens in `./run test`, and 24,000 more in CI. Rows made to defeat the proof are in
`tests/engine/test_exact.py`.

### Does the cap fail sessions?

enbanc study disclosure

The 24 firms keep the default cap of 128 tokens a position, or the one that `--max-entries` gives.
Every session has its own prompt and seed, the default K, and a length of 50, 250 or 2,700 tokens. There is no drafter. One batch in five has uneven weights.

| Tokens | Looped | Followed up once | More often | Sessions that failed |
| --- | --- | --- | --- | --- |
| 10,006,200 | 1,431,270 | 9,245 | 0 | 0 |

[The run](disclosure.md#the-ten-million-tokens-by-setting) covers temperatures from 0 to 2 and `top_p` from 0.5 to 1, and takes three hours of CPU on a busy AMD EPYC. It shows that the tokens can be
proven, on these models: flatter ones may need a higher cap.
