# Copying from the session's own text

## The problem

A real roster had no drafter at all, and a 4-gram of public text guesses only a third of a network's tokens. But legal text repeats its own terms, and a revision repeats nearly all of its precedent.
Copying needs no model, so it can be on for every roster. It must then cost nothing where a drafter already knows better.

## The design (88ec4fe)

The candidate is the token after an earlier match in the trunk, chosen by the cube of the match's length times the token's noise. It does not join the drafter's scores. It corrects the
chances that come from them, by a table of how often such a token won against how often it was due to. The table's cells are the match's length, the token's place in the drafter's list, and, for a token
that is not listed, its noise and whether another token matched as long. Where the drafter copies by itself, wins equal dues and nothing changes. Once any firm has answered, the copy is ignored.

We considered mixing a copy distribution into the drafter's, and did not build it. Its weight would have to be learnt too, and the odds know only ratios of scores, so a lone candidate would always have had the same chance.

The match is found by scanning the trunk, with no index. So nothing is kept, and nothing has to be forgotten. Prompts over 4,096 tokens [later got an index](long-prompts.md).

## What it gains by itself

The real engine and scorers in rounds of fixed length, with `longest_match` at 0 and at 32, at temperature 0.7. Each cell is tokens a round, and then nodes a token. Nodes cost no time here, so a cluster
gains less. The texts were the same either way.

| Firms and text | Drafter | Without | With |
| --- | --- | --- | --- |
| One LoRA of SmolLM2-135M, 10 revisions of 80 tokens | None | 0.97, 1.0 | 2.68, 3.4 |
| | Public 4-gram | 1.76, 20.4 | 3.12, 11.1 |
| The same, 10 open continuations | None | 0.98, 1.0 | 1.34, 2.8 |
| | Public 4-gram | 1.77, 18.5 | 1.99, 17.9 |
| 24 stand-ins, 48 continuations of 300 tokens | None | 1.00, 1.0 | 1.12, 2.0 |
| | `trigram` | 5.55, 8.7 | 5.58, 8.6 |
| | `distilled` | 36.2, 7.4 | 36.1, 7.3 |

The stand-ins hardly repeat themselves, so no benchmark of theirs owes anything to copying. The simulator does not copy, because a recording's tokens are only the numbers of candidates.

On a cluster of real models that 16 sessions kept busy, copying alone gave revisions 1.09 to 1.31 times the median speed, and open text 0.93 to 1.11 ([the runs](drafting-ahead.md#can-a-drafter-cost-speed)).
