# What a lawyer can learn of one firm's scores (LEAK-96)

**Problem.** The manual says that a lawyer sees no firm's scores. A model that tested the release found two ways.

- A one-token `renormalize` session with `k` 1 returned its exact `dropped_mass`, which is one minus the weighted mean of the firms' best probabilities. Asked before and after a firm was reweighed, it gave that firm's probability to within 0.001.
- A tiny `top_p` leaves each firm one token, so the blend is a vote. Over many seeds a token's share is its voters' weight, and provenance shows the weights.

**Rule.** A lawyer gets text, and no number that comes from scores. Settings that make the text a vote are refused where weights would name the voters.

## Which settings make a vote

The stand-ins, with one firm of weight 4 and the others of 1. For each roster, 200 held-out positions at which that firm's best token is not the blend's: of 2,249 tried with three firms, and of 578 with 24. The rebuilt blend was computed exactly, which is the most that she could measure.

| Setting | Every firm keeps one token, 3 firms | The same, 24 firms | The leader is that firm's best, 3 firms | The runner-up is, 3 firms |
| --- | --- | --- | --- | --- |
| `top_p` 0.01, or `renormalize` with `k` 1 | 100% | 100% | 100% | 100% |
| `top_p` 0.1 | 84% | 59% | 94% | 99% |
| `top_p` 0.2 | 36% | 21% | 66% | 95% |
| `top_p` 0.3 | 13% | 4% | 28% | 89% |
| `top_p` 0.4 | 2% | 0% | 5% | 85% |
| `top_p` 0.5 | 0% | 0% | 2% | 84% |
| `k` 2 | 0% | 0% | 32% | 96% |
| `k` 8 | 0% | 0% | 6% | 86% |
| The full blend | 0% | 0% | 0% | 86% |

"Runner-up" is the best token other than the full blend's leader. The limits are where the share of votes rounds to nothing: `top_p` 0.5 and `k` 2. `uniform` with `k` 1 was not measured. It is refused too, since it also blends one token of each firm.

The last column was the surprise. With two thirds of the weight, a firm's best token is nearly always the blend's first or second, under any setting. No limit on settings hides a heavy firm.

## Options

| Option | Why not |
| --- | --- |
| Round `dropped_mass`, or give it only for long sessions | Noise depends on the position alone, so she can restart a text anywhere. Overlapping windows then narrow one token down. A long text's mean also tells whether a firm has learnt it by heart |
| Keep plain reconstructions for the admin | The brief gives a session its K |
| Leave weights out of provenance | They are part of the record of who produced a token |
| Raise a tiny `top_p` silently | The text would not be the reference's. Nor do we [lower the temperature for it](check-models.md#a-small-top_p) |
| Refuse votes on every roster | Among equal weights a share counts voters and names none. Programs with `top_p` 0.1 would break for no gain |
| Apply `top_p` after the blend | The one real cure for `top_p`. It needs the blended mass above a token, which lists under a firm's cap cannot prove. Not built |

The field stays in the answer as `null`, because the released Python client fails without it. The store keeps the value, and audits still compare it.

## The rest of the kind

This part is reasoned from the decoding rule, and was not run.

- **Temperature 0** gives the blend's best token, not a firm's.
- **Temperature and penalties** act after the blend. As the noise is public, bisecting either measures a ratio of two blended masses to about one part in 6,000, in some 16 sessions. That is a fact about the blend. It becomes one about a firm if she also measured before a change to that firm alone. Only a secret in the noise would slow that, and the seed would then no longer fix the text.
- **`top_p` above 0.5 and larger `k`** still move the blend in steps that are each one firm's.
- **Evaluations** need the admin key, and have [their own rules](evaluating.md).

docs/security.md states what remains.
