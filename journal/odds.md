# The odds of a guess

This describes the first scheduler. [planner.md](planner.md), [overlap.md](overlap.md) and [learnt-odds.md](learnt-odds.md) tell what replaced it.

## The problem

The scheduler spends the firms' time by each node's probability ([run-ahead.md](run-ahead.md)), so badly judged chances waste it twice: on nodes that lose, and on
rounds that end early for want of a node that won. The first curve used only each rival's share of the leader's score. We asked what else a list tells.

## Method

The stand-ins wrote 40,960 positions at temperature 0.8, and half as many at each of 0.3 and 1.2. For each we kept every firm's best 16 and the drafter's. A guess from n firms uses
n chosen at random. Each model was fitted by maximum likelihood and judged on the same positions, which is safe with at most eight parameters.
The loss is in nats; a tree's tokens a round go roughly with its inverse.

## Options

| Added to the share of the leader's score | Drafter | 12 firms | 18 firms |
| --- | --- | --- | --- |
| Nothing (the first curve) | 0.837 | 0.251 | 0.134 |
| The leader's absolute score, for the chance that the token is no candidate | 0.797 | 0.244 | 0.131 |
| That, and each candidate's plain probability | 0.797 | 0.244 | 0.131 |
| That first one, and the share of each score that its loudest firm gave | | 0.208 | 0.118 |
| **The loudest firm's share, and how close the sixth candidate is (1cf3f2e)** | **0.787** | **0.207** | not fitted |

- We expected a probable token to be a safer guess than a lucky improbable one with the same score. It is not: the fitted power was 0.01.
- The absolute score works, but its fitted power ran from 1.15 to 2.85 with the temperature. The sixth candidate's distance does as well with one curve.
- The loudest firm's fitted factors were 0.52 at half of the weight and 0.74 at three quarters. That is just the share heard, so the rule needs no constant: assume that the missing
  firms resemble those heard, *except* the one that likes the token most. A token that one firm favours is that firm's house style.

The discount changes which guess leads, not only its odds:

| Firms heard | 4 | 8 | 12 | 16 | 20 | 23 |
| --- | --- | --- | --- | --- | --- | --- |
| First choice right, plain blend | 84.9% | 89.4 | 92.5 | 94.7 | 97.0 | 99.06 |
| With the discount | 88.9% | 91.9 | 94.0 | 95.6 | 97.4 | 99.18 |

So a round can wait for fewer firms, and the quorum went from 72% to 55%. The curve is steeper where the weight is spread over more firms, by `1 / sum(w^2)`. That part is reasoned from the
variance of a mean, and was not fitted. We did not time this change alone; [rounds.md](rounds.md) has it together with the quorum. It gains little against a stalled firm, where 23 are heard.
