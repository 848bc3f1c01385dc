# Why some runs of `workday` were far worse than others

Simulations have eight of `large-models`' firms and a window of 50 s. The *tail* is the mean speed of the slowest 2.5%, which is steadier than a percentile. Speeds are tokens/s.

## The problem

On the cluster the slowest 1% ranged from 11.3 to 13.9, and one run queued 40 sessions. I had blamed busy hosts. But a simulated run gave 10.7 where another seed gave 14.3, and simulation has no host.
Its slow sessions were all at half of the coordinators, so **my first guess was uneven placement**. Even placement then gave 6.5 on a third seed. Five of about twenty runs were bad, for their whole length.
Printing totals every 3 s made the same seeds come out well. Printing each server's state only once, at 20 s, showed the cause.

## One stall made a server look fifteen times as quick

One server reported 2 to 4 µs a token, where its twins had the true 60. It so drew 260 of its firm's 400 sessions, and took passes of a second.
Its meter had put the tokens' time down to the length of their texts. Those costs were fitted only after a pass that read a long prompt, which is rare on `workday`, and that pass outweighs all others in the fit.
One stall in it was enough. The wrong figure then made passes so large that none was mostly a long read, so it was not fitted again.

I replayed the first 300 passes of 24 real workers, each with 80 draws of the stalls. A meter is *misled* while its time for a token is over 26% too low, from where placement acts on it.

| Of 1,920 replays | Ever misled | For over 10 passes | Longest |
| --- | --- | --- | --- |
| Before | 37 | 37 | 237, to the end |
| Late passes count a tenth, alone | 85 | 85 | 237 |
| Fit again whenever those costs claim 2% of a pass, and correct past passes too | 33 | 14 | 71 |
| That, and late passes count a twentieth (4ed4cdc0) | 0 | 0 | |
| That, with errors as a share of their pass | 6 | 3 | 19 |
| That, with weights that fall as the square of the error | 13 | 13 | 251 |
| **That, with shares, and late passes count 0.3** (06a3d77c) | 0 | 0 | |

The fourth row still failed 32 of 40 made-up cases with one long read after 30 passes. The last failed none. A stall in a server's first few passes can mislead it until about its thirtieth.
True costs of long texts are learnt in 7 passes, against 10 with plain errors.

`bench workday --conditions large-models --seed 1`, in turn on a quiet host:

| | Slowest 1% | Median | First token p99, s | Pause p99, s | Queued |
| --- | --- | --- | --- | --- | --- |
| 90555ad6 | 11.16, 11.91, 10.15 | 18.70, 19.47, 18.70 | 2.84, 2.98, 5.00 | 2.94, 2.74, 2.72 | 0, 18, 26 |
| 4ed4cdc0 | 12.75, 13.56, 12.98 | 19.81, 19.92, 19.65 | 1.77, 1.66, 1.82 | 1.19, 1.08, 1.12 | 0, 0, 0 |

An earlier series had cleared the changes for scale: 12.50, 11.52 and 13.86 at 7d8a98d, against 11.74, 13.20 and 12.36 at c6c30f03. Both had this fault.

## The busiest lawyer could be shut out of one coordinator

In one run of 711bc3b5, over 30 sessions at one coordinator waited up to 55 s for a first token. The busiest user spends an eighth of the whole, and may pass a fifth at one coordinator, which then holds her new sessions back.
Those count as its load, so it is sent fewer of other users', and her share there rises further.

A user who is modest in the whole cluster may now spend half of one coordinator (4477cc64). The same seed's tail went from 2.1 to 14.4, and its first token's p99 from 45 s to 1.6. `bench heavy` was not run again.

## Even placement gains little

A text's tag chooses its servers unless they have 30% more load, even if the text is new. Groups so hold from 83 to 117 sessions.

| Tail, by seed | 1 | 2 | 3 | 4 | `peak`, 1 and 2 |
| --- | --- | --- | --- | --- | --- |
| As it is | 14.2 | 14.3 | 13.5 | 13.4 | 21.6, 21.5 |
| A new text has no loyalty, and gateways and coordinators remember where it went (711bc3b5; seed 3 with the mend above) | 14.7 | 13.9 | 14.4 | 13.5 | 21.5, 21.3 |
| It goes strictly to the least load, counting recent prompts. Only patched into the simulator | 14.6 | 14.4 | 14.1 | 14.2 | 21.4, 21.4 without the prompts |
| Loyalty is at most 12% | 14.0 | 14.1 | 14.5 | 13.5 | |
| Or 4% | 14.2 | 13.7 | 14.5 | 14.2 | |
| `lasting_s` 2.5, since equal firms were often priced as slow | 14.3 | 14.1 | 13.9 | 13.2 | |

The best gives `workday` 4% and takes 1% from `peak`, and needs a directory of texts in two more places. Less loyalty reads 3 to 4% more. None was kept, or run on the cluster.
