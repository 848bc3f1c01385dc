# Choosing drafts by chance times entropy: not kept

The method is that of [the second drafter](second-drafter.md), with none.

## The idea

Scoring a node settles which token follows it. Where the drafter is sure of that, the next round can build on the guess anyway. So a node should be worth its chance
times the entropy of its guesses. A model of the cluster forecast 2%.

The trial grew each tree to 0.55 of its bar, gave each new node of chance c and entropy h the worth

    scale x c x (1 - bar) x (h + 0.2) / (usual h + 0.2) - bar x (1 - c)

and took back, before the batch went, each new subtree whose sum was negative. So a sure node stayed if it led to a doubtful one. The usual entropy was a running mean. It took about 60 lines.

## Results

Each cell is the mean, the median and the slowest 1%, in tokens/s.

| | Seed 1 | Seed 2 | Seed 3 | Seed 4 |
| --- | --- | --- | --- | --- |
| By chance | 24.62, 23.83, 20.39 | 25.03, 23.74, 20.86 | 24.52, 23.42, 20.20 | 24.40, 23.72, 20.32 |
| Scale 1 | 24.69, 23.96, 20.80 | 25.27, 24.13, 20.99 | 24.52, 23.73, 20.37 | |
| Scale 0.75 | 25.01, 24.21, 20.63 | 25.41, 24.24, 21.34 | 24.66, 23.80, 19.93 | 24.20, 23.78, 20.57 |
| Scale 0.8, h + 0.05, grown to 0.45 | 24.96, 24.10, 20.42 | | | |
| By chance, with `price` 1.1 | 24.51, 23.56, 19.74 | 25.06, 23.60, 20.28 | | |

The last row spends as little on losing drafts as scale 0.75 does (5.9 ms a token, against 7.7), so smaller trees alone gain nothing.

## Why it was left out

At its best scale the mean gained 0.7% over four seeds, the median 1.4% and the slowest 1% 0.9%. On seed 4, the only one run after the scale was chosen, the mean fell by 0.8%.
Growing the trees took 1.30 ms of processor time a batch against 0.92, which the simulator does not charge. The effect is probably real, but too small to pay for that and for a second rule.
