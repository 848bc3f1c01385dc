# A lone row's products, when a thread loses its core

**The problem.** One session missed its aims [beside llama-server](engines-compared.md#on-quiet-cores). The next pass did not wait for the commit:
[looking ahead](lookahead.md) had begun 97.5% of them early. But the rest of the cluster then works during the pass, on the same four cores.
Whatever wakes takes a core from a thread that holds a claim, and the other three wait for it.

**The choice** (`683f2be`), for stages of products with one row. The bits do not change.

- Threads multiply into buffers of their own. One that has waited long repeats another's claim, and the first to end copies the result out.
  Taking the claim away was not built: threads could take it from each other for ever. Attention and the steps between products still wait.
- A claim is about 256 KiB of weights. It was up to 192 panels, so by computation one thread did the last 128 of an 8B layer's 896 alone.

| A pass at 8 bits in ms, median (range) of 11 turns of 16 tokens, alternating in one process | Before | After | Load average |
| --- | --- | --- | --- |
| SmolLM2-135M, under perf | 13.9 (11.0 to 16.6) | 9.6 (8.8 to 13.0) | 20 |
| SmolLM2-360M | 43.0 (29.4 to 49.3) | 23.2 (21.3 to 27.3) | 12 |

All figures here are from four pinned vCPUs of an EPYC with AVX-512 VNNI, **which other work shared**. The load average is of all 32.
Not measured: the two changes apart, quiet cores, a processor without VNNI, and the 8B slice.

## Every run beside llama-server

    taskset -c 28-31 .venv/bin/python -m enbanc.lab.engines served --model MODEL --load 1x200 --bits 8 --gguf Q8_0
    taskset -c 28-31 .venv/bin/python -m enbanc.lab.engines served --repeats 1 --load 64x200 --load 16x2000 --bits 8 --gguf BF16 --gguf Q4_0

The second command ran three times. Speeds are tokens/s at `683f2be`.

| One session | enbanc, 8 bits | Q8_0 | Ratio (floor 0.9, goal 1.2) | ms beyond the pass (2.5, 1.5) | Load average |
| --- | --- | --- | --- | --- | --- |
| 135M | 59.9, 61.7, 63.6 | 88.1, 100.7, 100.7 | **0.61** | **5.1** | 13 |
| 135M, 20 minutes later | 99.3, 100.3, 104.8 | 88.1, 94.2, 95.3 | 1.06 | 2.0 | 9 |
| 360M | 53.6, 55.7, 55.8 | 53.2, 53.5, 53.7 | 1.04 | **4.1** | 7 |

| 135M | enbanc, 8 bits | BF16 | Q4_0 | Against the better (floor 2, goal 2.5) | Load average |
| --- | --- | --- | --- | --- | --- |
| 64x200 | 666.7, 568.2, 502.5 | 272.8, 268.2, 232.0 | 257.3, 253.6, 220.8 | 2.44, 2.12, 2.17 | 9, 4, 22 |
| 16x2000 | 56.6, 54.9, 35.8 | 33.3, 30.6, 17.0 | 25.8, 31.8, 14.8 | **1.70, 1.72**, 2.11 | The same |

## What is left

**Beyond the pass.** By the scheduler's counts over 480 tokens of 135M, at a load of about 20, a token took 20.1 ms of processor time in the pass and 10.0 outside it:
the coordinator 4.3, the store 1.8, the worker's event loop 1.6, the gateway 1.2, and the client, links and supervisor 1.1. Spread perfectly over four cores, that is 2.5 ms.
So hiding it better can only reach the floor. The goal needs it cut to 6 ms.

**16x2000.** By computation, 135M takes 3.6 T multiply-adds with weights and 1.2 T in attention. At [the kernels' speeds with data in the cache](engines-compared.md#the-profile-and-the-roofline),
four cores need 7.3 s and 8.5 s for them, and 3.1 s for the softmax. That is 19 s, the floor allows 23 to 24, and the two quieter runs took 27 and 28. So the arithmetic does not rule the floor out.
