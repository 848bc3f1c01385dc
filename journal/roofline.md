# What is left between the cluster and the roofline

Speeds are tokens/s, as slowest 1% / median. Simulations are single runs with 8 firms, seed 1 and a window of 30 s. Their *mean* is steady to about 1%, and their slowest 1% to about 3%.

## The account

On `peak` under `large-models` a server spends 41.5 ms for each token of each lane, a mean of 24.1:

| Scoring the token | Prompts | Drafts that lose | Passes' fixed time | Stalls | Idle |
| --- | --- | --- | --- | --- | --- |
| 6.0 | 7.8 | 7.7 | 13.4 | 3.0 | 3.6 |

Two passes make a round, so a round yields 3.0 tokens from 6.8 nodes. With every firm heard and no ends, trees of that size would yield about 3.6.
With that, and no idle time, the mean would be 30. The cluster's is 23, and its slowest 1% is 0.87 of its mean. So a slowest 1% of 23 needs a mean of 26.4, and one of 28 needs 32.
The first two columns are fixed. Stalls follow the passes, and [the constants](reading-once.md#a-second-search-of-the-constants) already balance passes against losing drafts. Each idea below can therefore gain only a few percent.

## Tried, each by itself

| Change | Workload | Mean | Speeds | On the cluster, single runs |
| --- | --- | --- | --- | --- |
| None | `peak` | 24.1 | 21.1 / 24.0 | 20.1 / 22.6 |
| Four coordinators, one for each group of servers | | 24.7 | 21.7 / 24.5 | 19.8 / 22.8; with eight, 19.6 / 22.2 |
| Top-ups: four batches in flight, at half the spacing | | 24.8 | 21.6 / 24.8 | 17.9 / 20.8, against 18.5 / 21.5 |
| One of four servers reads prompts from 300 tokens | | 24.7 | 20.7 / 24.5 | Not run |
| The same from 150, all at once | | 25.0 | 20.9 / 24.6 | Not run |
| [Chance times entropy](entropy.md) | | 0.7% more | | Not run |
| None | `workday` | 21.4 | 14.9 / 20.8 | |
| The reader | | 22.6 | 14.2 / 21.6 | Not run |

**Top-ups** (54e2180) were measured with four coordinators on a slower host. They cost the workers 1.5 cores, which that machine does not have.
In the same series `workday` gave 10.0 / 16.5 against 10.3 / 16.2, and `small-drafter` 21.2 / 24.2 against 20.8 / 24.0. They are only two constants, and might pay on separate machines.
Where a turn's time is known beforehand, [one top-up just before it](long-texts.md#what-each-step-gained) gains 8%, and that is kept.

**The reader** (51ff61d) was also every session's copy, so it needed no further transfer of state, and stood in for stalls without disturbing the three that write.
It raised the mean by 2 to 5%, but the first token's p99 went from 1.0 to 1.1 or 1.3 s on `peak` and from 1.5 to 2.3 on `workday`, and the slowest 1% fell.
I expected it to run few, long passes. It ran nearly as many as the others, since every coordinator that had a prompt there asked it in every batch. I did not mend that.

**Four coordinators** are as quick as six, and take 3.1 cores in place of 4.1.
With the gateway that is 3.9 cores for 10,000 tokens/s, against 5.1. Each is then at 0.8 of a core, which leaves no room for a lost one's sessions, so the default stays six.

Only [a second drafter](second-drafter.md) changes the yield of a round, and it is more hardware.

## What contracts and the accounts cost

In turn with 3ee4967, which has neither, 249c51a gave `peak` 20.14, 20.35 and 20.11, against 19.81, 19.94 and 20.38. Totals were 9,234, 9,298 and 9,216 tokens/s, against 8,872 (on a busy host), 9,279 and 9,408.
One pair of `workday` gave 12.96 / 19.09 against 13.73 / 19.52, with a median first token of 0.65 s against 0.56. That may be a real loss, and I have not traced it.
