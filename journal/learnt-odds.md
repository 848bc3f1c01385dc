# Odds that are learnt

## The problem

The [fixed curve](odds.md) was fitted to a 74% drafter. The [distilled one](distilling.md) is right 96% of the time, and the curve went on
pricing its guesses as before. It also threw the drafter's opinion away once any firm had answered, although this drafter
is better than half of the firms together.

## Method

We recorded 64,000 positions of the stand-ins at temperature 0.8, with each firm's list and the drafter's best six. For each trial some firms
were hidden at random. A model learnt on the first half and was judged on the second. The programs are in 55ce520, under `trials/`.
Each cell is the loss in nats, and then how often the first guess is wrong. The drafter here is an early one, of 640 million samples.

| Model | 1 firm missing | 2 | 4 | 12 | All |
| --- | --- | --- | --- | --- | --- |
| The fixed curve | 0.037, 0.91% | 0.061, 1.53% | 0.108, 2.57% | 0.241, 5.71% | 0.348, 2.8% |
| Linear in 12 features, learnt online | 0.034, 1.07% | 0.051, 1.63% | 0.074, 2.36% | 0.111, 3.76% | 0.101, 2.8% |
| A network of 16 units on the same | 0.024, 0.86% | 0.035, 1.34% | 0.053, 2.08% | 0.077, 2.77% | 0.098, 2.8% |
| The network, without the drafter's features | 0.035, 0.90% | 0.056, 1.48% | 0.088, 2.44% | 0.154, 4.50% | 0.098, 2.8% |
| **Two tables** (331bb49) | **0.026, 0.88%** | **0.033, 1.33%** | **0.049, 1.89%** | **0.075, 2.83%** | **0.098, 3.0%** |
| The tables with one error for all degrees | 0.031, 0.88% | 0.041, 1.33% | 0.056, 1.89% | 0.078, 2.83% | 0.099, 3.0% |
| The tables, also by the loudest firm's share | 0.025, 0.88% | 0.032, 1.32% | 0.049, 1.79% | 0.072, 2.67% | 0.098, 3.0% |

With the trigram and the public 4-gram, the tables matched the curve that had been fitted for them: 0.789 against its 0.787, and 0.482 against 0.514.

## Why tables

They equal the network, and have no learning rate to go wrong. A verdict teaches them much more than who won: it gives every
candidate's final score, so the first table is a plain running mean. We left out the third dimension, which gains 2%.

Lists are folded into 16 candidates as they arrive. Before, each weighing added up all the firms' lists again, and three constants existed only to do that less often.

## Wrong guesses

- **We expected a good drafter to stand in for a stalled firm.** It has memorised that firm's phrases, so its score less the others' sum should be the missing part.
  But its own error is as large as one firm's part. With one firm missing the wrong guesses only went from 0.91% to 0.88%. What improved is knowing *which* guesses are in doubt.
- **A linear model looked sufficient** on the public 4-gram, where it was within 1% of the network. On the distilled drafter it was 24% worse.
- **The first prior trusted the drafter in proportion to the missing weight.** A test with a poor drafter showed it overruling seven firms of eight at a close token. It now starts from the square.

## What follows from the table

With four firms missing, the answers of the other twenty remove only a third of the drafter's errors. So a batch should wait for every firm that is not stalled,
and a committee of a few firms is of little use ([overlap.md](overlap.md)).
