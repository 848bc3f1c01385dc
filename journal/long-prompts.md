# What a long prompt costs beyond the gateway

## The problem

All was tuned on prompts of 300 tokens, and the limit was to rise to 128,000. A pass of stand-ins lasts its injected time or its real one, whichever is longer,
so work that grows with the prompt would also spoil the benchmarks. We timed each stage before changing any.

## Method and figures

One session of 600 tokens after held-out text, with the real engine, scorers and drafter's loop, three stand-ins and no sockets. The figures are the thread's CPU time in ms,
from one run on a busy machine, where repeats differed by up to twice. Before is 284d627.

| Stage | 1,000 tokens | 10,000 | 128,000 | 128,000, after |
| --- | --- | --- | --- | --- |
| The engine's mean step, drafter in line | 7.7 | 11.9 | 23.3 | 8.6 |
| The same, drafter in its own process | 2.1 | 2.3 | 4.0 | 2.2 |
| That process's mean turn | 1.3 | 1.3 | 3.9 | 1.5 |
| Working out what its pass is charged | 0.03 | 0.08 | 0.72 | 0.03 |
| A worker's mean turn: mirror, plan and pass | 1.0 | 1.0 | 2.8 | 1.2 |
| A stand-in scores 16 positions | 0.19 | 0.22 | 0.92 | 0.27 |
| The same at `top_p` 0.9 | 0.30 | 0.51 | 1.79 | 1.07 |
| The reference, a token | 0.59 | 0.77 | 2.07 | 1.11 |
| Once: the coordinator checks the prompt | 0.04 | 0.41 | 5.7 | 1.3 |
| Once: it opens the session | 0.09 | 0.44 | 5.2 | 1.8 |
| Packing the text for a link, and its digest | 0.01 | 0.07 | 1.2 | 1.3 |

We expected a fixed limit or something quadratic, and found neither. Four places went over the whole prompt again and again.

## What changed (235d8c2)

**A drafter in line** got a new copy of every text at each depth of each step. It now has one copy that grows. Lending it the forest's own text would have let a faulty drafter change a session.

**Copying** scanned the text for each node, from its start, until it had compared 2,048 tokens. So in a long text it was slow, and after a common token never reached a late passage.
A prompt over 4,096 tokens now has hash chains of its trigrams, and only its last 1,024 tokens and the output are scanned. Shorter prompts get the same guesses as before.
In a made-up text of 125,000 tokens, quoting 140 from near the end took 37 commits and now takes 6. Matches of one or two tokens in the indexed part are given up, at a cost that we did not measure.

**The stand-ins** counted every token for their cache term at each pass. They now keep the counts of a long text's start, and compare that start with the text at every use.
Trusting the handle would be quicker, but a stand-in's scores must show a stale prefix. Their cache term is also defined as one float32 addition for each occurrence, and a product gives other bits.
Between two powers of 2 those additions move by a constant number of ulps, so nearly all can be skipped. A test pins a row after 128,000 tokens to what the old code gave.

**A paced drafter** hashed each text from its start to learn what was new. It now goes on from the last digest.

## What is left

- A drafter reads the whole contract at every request, since its sessions share nothing. By arithmetic, at `small-drafter`'s costs 128,000 tokens go 0.8 s without its guesses.
- At `top_p` below 1 a stand-in weighs each distinct token of the text, which only the vocabulary bounds.
- The distilled drafter tallies only a text's first 3,072 distinct tokens. That can cost guesses, and no token.
