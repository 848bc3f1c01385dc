# The baseline

The baseline is commit `ef2c1b1`. It is the first that does the whole job in the plain top-K design:
lockstep rounds, 8-token drafts, plain top-K lists, one coordinator and SQLite. Later versions are measured
against it, with the same stand-ins, conditions and workloads.

## The problem

A slow baseline would flatter everything after it. A simulation of lockstep rounds with no CPU cost gives 8.4,
6.4 and 2.1 tokens/s for the slowest 1% on `peak` at K = 32, 64 and 320. We wanted to come within 20% of that,
so that the network and the stalls set the limit and our code does not.

## What we tried

Slowest 1% in tokens/s. The rows are not comparable with each other beyond about a token a second,
since machines and windows differ.

| Version | K = 32 | 64 | 320 | Bytes a token at K = 32 | How measured |
| --- | --- | --- | --- | --- | --- |
| First integration | 5.0 | 4.0 | 1.0 | 13,900 | full length, three at once on a busy machine |
| Tokens sent as gaps, 3.5 bytes an entry (`a49079d`) | 5.9, 5.7 | 5.2, 4.8 | 1.9, 1.8 | 8,100 | 40 s windows, quiet machine |
| No noise sweep for plain lists, drafting on four threads (`ef2c1b1`) | 6.6 | | | | one 40 s window, busy machine |

The first integration already matched the reference in all 150 sessions compared. Splitting its rounds showed
where the time went:

| Milliseconds a round | K = 32 | 64 | 320 |
| --- | --- | --- | --- |
| Wall time | 474 | 657 | 2,300 |
| Upload at 1 Gbit/s | 143 | 275 | 1,330 |
| Coordinator CPU, partly during the upload | 195 | 303 | 1,280 |
| A worker's real compute, against about 70 injected | 78 | 100 | 230 |

Our first guess was the coordinator's memory traffic. `c63e4dc` shortened list headers and told the allocator to
keep freed memory. Its message claims too much: the profile went from 7.8% to 6.2% of a core, and the headline did
not move. What helped was fewer bytes an entry, and then taking the drafter off the critical path of a round.

One gap is not code. A round yields 3.3 tokens, since 71% of drafted tokens are accepted, where the simulation's
bytes a token imply about 3.8. Our prompts come from whole clusters of documents that were held out, which may be why.

## The result

Its figures are with [the first release's](first-figures.md#against-the-baseline). With full lists, four sessions
cost 5.8 MB a token and ran at 3.7 tokens/s each, which is the ingress bottleneck seen for real.
