# The Transformers back end beside other engines

    .venv/bin/pip install gguf
    taskset -c 0-3 .venv/bin/python -m enbanc.lab.engines passes MODEL_FOLDER --llama-cpp PATH/llama-batched-bench

This times the engines in turn. Build llama.cpp with `GGML_NATIVE`: a build without AVX is many times slower. A tree has 8 nodes.
The peers stop at the logits, while our times include each position's softmax and list. llama.cpp's program has no trees, so it scores
128 sequences that share one prompt.

SmolLM2-135M-Instruct in tokens/s, at commit `11e9ccc`, on four pinned vCPUs of an AMD EPYC (Zen 5), with PyTorch 2.13 and the
llama.cpp of llama-cpp-python 0.3.38. **Other work kept the machine's 32 vCPUs at a load of 17 to 28**, which slows every engine
and the peers probably more. Differences of under a quarter mean little.

| Prompts of 128 tokens, median of 3 | Reading | One session | 16 sessions | 16 trees |
| --- | --- | --- | --- | --- |
| enbanc | 1,853 | 148 | 769 | 1,277 |
| Transformers, float32 | 509 | 15 | 161 | 276 |
| Transformers, bfloat16 | 772 | 33 | 187 | 679 |
| llama.cpp, F32 | 839 | 95 | 478 | 678 |
| llama.cpp, BF16 | 1,370 | 133 | 606 | 958 |
| llama.cpp, Q8_0, which is lossy | 911 | 159 | 370 | 498 |

| Prompts of 2,048 tokens, one run | Reading | One session | 16 sessions | 16 trees |
| --- | --- | --- | --- | --- |
| enbanc | 1,505 | 67 | 217 | 797 |
| Transformers, bfloat16 | 917 | 11 | 19 | 81 |
| llama.cpp, BF16 | 713 | 64 | 152 | 265 |

## Whole servers

    taskset -c 0-3 .venv/bin/python -m enbanc.lab.engines served

**It needs quiet cores.** At a load average of 62 on 32 cores, one session of SmolLM2-135M wrote 31.9 tokens/s at 8 bits (31.2 to 37.7, three runs),
and llama-server's Q8_0 wrote 15.7 (13.6 to 37.5), where it had written 162 on quiet cores. With 64 sessions, its first turn was stopped unfinished. Such ratios measure the scheduler.

conda-forge's llama.cpp 9222 has no AVX instruction in its CPU library, which is why the command builds its own.

### On quiet cores

[The table below](#the-speeds-at-df60074) has the speeds at `df60074`, which gave processors with only AVX2 [integer products of their own](integer-weights.md#avx2-df60074).

| Aim | Floor | Goal | 360M at `6c818ac` | 360M at `df60074` | 8B-slice at `df60074` |
| --- | --- | --- | --- | --- | --- |
| 64 sessions of 200 tokens, our best format against its best | 2 | 2.5 | **0.99: missed** (88.9 tokens/s against Q4_0's 89.7) | 2.28: the goal is missed | 2.34: the goal is missed |
| 16 sessions of 2,000 | 2 | 2.5 | Only llama-server was measured: 9.0 tokens/s in BF16 and 9.7 in Q4_0 | 2.43: the goal is missed | 2.43: the goal is missed |
| One session, 8 bits against Q8_0 | 0.9 | 1.2 | 1.04: the goal is missed (66.8 against 64.4) | **0.86: missed** (57.0 to 63.1 against 65.1 to 70.7) | 0.93: the goal is missed (23.5 to 26.4 against 26.8 to 28.1) |
| A token's time beyond its pass, at 8 bits | 2.5 ms | 1.5 | **3.0: missed.** It was 1.6 at 16 bits | No usable figure. **3.3 at 4 bits: missed** | 2.5: the goal is missed |

The last row is a token's time less that of a pass timed alone. So it leaves out what [looking ahead](lookahead.md) hides.
For 360M at 8 bits it came to -2.4 ms: the pass alone, at 19.5 ms, took longer than a served token.

**The first two rows do not show that the floor holds on quiet cores.** At `df60074` each is one run, with eight comparisons at once on four vCPUs each,
at a load of 17 to 28, and a row's formats were split between two comparisons. llama-server's Q4_0 wrote 59.4 and 7.6 tokens/s of 360M, where it had written
89.7 and 9.7 with six comparisons at once. Against those earlier figures the ratios would be 1.56 and 1.91, both under the floor.
Q8_0 was not run with 2,000 tokens. "Timed out" in the manual means that a whole comparison's time, 160 s for one session and otherwise 440 s, ended before its last format did.

The processor was an EPYC of family 25, model 1. In bare loops, four otherwise idle vCPUs did 198 G float32 multiply-adds a second in 256-bit vectors, and read 64 GB/s (medians of 3).
By computation, a token at 8 bits reads 0.38 GB of 360M and 1.14 GB of the slice, so one session reached 35% and 46% of what memory allows.

## The profile and the roofline

With 64 sessions of SmolLM2-135M at 8 bits, the worker took 94% of the cluster's processor time, and 96% of that was in the network's kernel (py-spy).
The rest of this is from one busy core with AVX-512, at `6c818ac`. The shares are perf's.

| Share of a pass | Weights' products | Attention's products | Softmax |
| --- | --- | --- | --- |
| Reading 200 tokens | 64% | 9% | 4% |
| Reading 2,000 | 26% | 47% | 17% |
| 32 sessions writing, after 200 | 48% | 23% | 6% |
| One session | 76% | 7% | 2% |

| G multiply-adds a second, data in the cache, medians of 300 in turn | The kernel | A loop of the bare instruction |
| --- | --- | --- |
| 8-bit weights | 124 | 182, of which the scales leave 145 |
| bfloat16 weights | 41 | 45 |
| Attention: keys, values | 37, 34 | 45 |

So with AVX-512 the products are at 75 to 91% of what this arithmetic allows, and were left alone. A float32 exponential might save 8% at 2,000 tokens, by counting
instructions. It was not built, since earlier fingerprints need the present one too. The worst gap was on [processors with only AVX2](integer-weights.md#avx2-df60074).

## The speeds at `df60074`

`taskset -c 0-3 .venv/bin/python -m enbanc.lab.engines served` needs the `transformers` extra and `gguf`.
It fetches SmolLM2-135M-Instruct, converts it for both, and builds llama-server for your processor with CMake. `--model` also takes `360M` and `8B-slice`.
Each server runs alone, on the same prompts, and a session writes 96 tokens.

| Tokens/s | enbanc, 16 bits | 8 bits | 4 bits | llama-server, BF16 | Q8_0 | Q4_0 |
| --- | --- | --- | --- | --- | --- | --- |
| `360M`, one session | Not run | 58.7 | 80.2 | Not run | 68.2 | 71.0 |
| 64 prompts of 200 tokens | 117.7 | 139.9 | 130.6 | 53.6 | 61.3 | 59.4 |
| 16 of 2,000 | Not run | 16.8 | 18.5 | 7.3 | Not run | 7.6 |
| `8B-slice`, one session | Not run | 25.9 | Timed out | Not run | 27.8 | 45.1 |
| 64 of 200 | Timed out | 78.8 | 88.1 | 32.9 | 37.6 | 33.0 |
| 16 of 2,000 | Not run | Timed out | 14.8 | 5.5 | Not run | 6.1 |

That was at `df60074`, on four vCPUs of an EPYC with AVX2 but no VNNI. One session's speed is after its first token, a median of 3.
The other rows are totals, reading included, of one run each, with eight comparisons at once on 32 vCPUs.
