# Drafters for real firms

## The problem

A roster of networks had no drafter unless the operator brought one. The n-gram back end held 15-bit tokens, and real tokenizers have 49,000 to 260,000.
`enbanc distil` wanted 320 million tokens, which is weeks of real firms' time.

**Method.** The firms are LoRA adapters of SmolLM2-135M-Instruct, 20 steps each. So brief a tuning leaves them close to each other, which flatters any network drafter.
Temperature is 0.7. The machine's 32 cores had a load of 30 to 90, so times are CPU time and are still inflated.

## The public 4-gram (854086e)

The distilled format has 16-bit tokens, which would have done for SmolLM2 and for no Llama 3 or Qwen. A third kind of n-gram would have been a third search for lucky tokens.
So the one back end got a second width: 20 bits a token in a context, and 32 in an entry. Numba compiles each width by itself, and narrow tables are byte for byte what they were.
A 4-gram of 20-bit tokens does not fit in a word, so counting ranks the contexts first. Building takes 13 s.

## Tuning a network (d7e5227, 29ea083)

A drafter may not see scores, only text. But the command knows each session's seed, and so the noise under which every token won. Ordinary cross-entropy treats a token as a
random draw, and has a gradient even where the student is perfect. With the noise added to the logits and the sum sharpened, the loss is near 0 wherever the student already picks the
winner, and falls on the close calls, which are what acceptance counts.

One pass over 13,667 tokens from three firms, with a LoRA of rank 16, measured on 1,797 tokens from held-out prompts. A figure is good to about 0.6 points.

| Drafter | First guess | Best four | Core-seconds |
| --- | --- | --- | --- |
| The public 4-gram | 28.1% | 50.7% | |
| The base | 84.5% | 97.3% | |
| Cross-entropy, rate 2e-4 | 92.9% | 99.6% | 557 |
| **Under the noise, softness 0.3, rate 2e-4** | 93.9% | 99.8% | 562 |
| Under the noise, softness 0.15, rate 5e-4, only the top 10 of 30 layers | 88.9% | 99.2% | 264 |

We expected the noise to gain much more than one point, which is barely outside the error. It is kept since it costs nothing, and both ran once. The last row changes three things,
and was meant to halve the time; it gave up half of the gain. The first default, two passes over 30,000 tokens, was never run to its end: it would have taken over half a core-hour.

Two things slowed the steps. Float32 products ran at 45 to 50 GFLOPS on a core, and bfloat16 at 210, which halved a step. And asking Transformers for the last N logits makes PyTorch copy the whole
output layer for each lesson, a quarter of the time; asking by position does not. Only the last row has that fix.

## On other text and other firms

The drafter from those three firms and the defaults, on 1,821 tokens that 24 firms wrote from contract passages (CUAD, MAUD, ContractNLI and Common Paper, all CC BY 4.0). It had seen neither.

| First guess | Continuing | From an instruction | Revising | All |
| --- | --- | --- | --- | --- |
| The public 4-gram | 29% | 24% | 18% | 25% |
| The base | 91% | 68% | 96% | 87% |
| The tuned base | 95% | 90% | 98% | 95% |

The base is worst at just what the firms were tuned for, and that is where distilling gains most.

## Does it pay?

Three firms of two servers each, at round trips of 10, 25 and 40 ms, with all nodes on five cores that other work used too (073769e). Each figure is one run, in tokens/s, of sessions of 60 tokens with cold prompts.

| Guesses from | Median of 16 sessions | One session, mean of three prompts |
| --- | --- | --- |
| Nothing | 2.5, 3.1, 3.2 | 5.3, 6.4, 6.9 |
| Copying | 2.1, 3.2, 3.0 | 10.9, 10.3, 9.9 |
| The 4-gram and copying | 2.7, 2.4, 3.3 | 11.4, 11.2, 8.9 |
| The tuned network and copying | 2.8, 3.6 | 7.7, 11.0 |

With 16 sessions the firms' arithmetic is the limit and not the round trip, so no drafter can gain, and the runs differ more than the drafters do. Alone, copying gives about 1.6 times, most of it on the
revision. A drafter as large as the firms, on their cores, adds nothing to that. These runs cannot tell whether a drafter ever costs a tenth.
