# A fast back end with the same bits

## The problem

On four threads SmolLM2-135M read 463 tokens/s, wrote 32 for one session and 153 for sixteen. Transformers and llama.cpp
were two to four times faster, and a worker kept 1.2 cores busy. Every small operation went through Python and a
`TorchFunctionMode`, attention ran on one thread, and bfloat16 weights were read as float32.

All figures here are from a 32-vCPU AMD EPYC (Zen 5) that other work kept at a load of 15 to 55. Its vCPUs move between chiplets:
a cache line took 55 ns to reach some and 230 ns to reach the rest. The same pass of 16 tokens took 6 ms at one moment and 17 at
another. Only figures taken in alternation can be compared.

## The roofline

A loop of AVX-512 multiply-adds gave 300 to 360 G a second on four cores, and a loop of loads 50 to 100 GB/s. With 330 and 70:

| Case | Work | Limit in tokens/s |
| --- | --- | --- |
| One session | 270 MB of bfloat16 weights a token | 260 |
| Reading | 106 M multiply-adds a token, without the output layer | 3,100 |
| 16 sessions, or trees | 135 M multiply-adds a token | 2,400 |
| 16 sessions after 2,048 tokens | 94 MB of float32 keys and values a token | 630 |

## Which arithmetic

| Option | Limit against float32 | Cost |
| --- | --- | --- |
| One float32 chain for each output, as before | 1 | None: fingerprints and old sessions stay |
| bfloat16 dot products | 2 | Rounds activations to 8 bits, and processors without the instruction must imitate it |
| 16-bit integer products | 2 | Rounds activations and weights to a grid |
| 8-bit integer products | 4 | The same, and much coarser |

I built only the first. Its limit was above every peer's measured speed, and it needs no roll-out. The price is that twice the
best peer is out of reach on long passes, since the peers use the second.

## The design (1c980a1)

The earlier entry refused to write Llama by hand, as that serves one family. So the network is *traced*. It runs once on two dummy
tokens. Each tensor has a twin of integers that names every element, and PyTorch applies views and slices to the twins. What is left
is a list of operations on one token's vectors: 2,388 instructions in 303 stages for SmolLM2. One Numba kernel runs them.

Two tokens, not one, are what makes it safe. An operation that reads the other token, or treats the two differently, shows in the
twins and is refused. LoRA then came free, as two more products and a sum.

Of 42 architectures with small random weights, the old back end ran 32. All 32 have the same fingerprint now, which covers their
scores, and two more run. The old fingerprints came from PyTorch's scalar build, for the next reason.

**The Qwen3 fingerprint.** Transformers computes rotary frequencies with a float32 `pow`. PyTorch's AVX2 and AVX-512 builds were
one bit off in 1 of 64 entries for a base of 1,000,000 and heads of 128, and the scalar build was right in all 30 cases that I tried.
They are now rounded from float64. That changes such a model's fingerprint on most machines, so `native_tables` keeps the old one.

## What each later change gained

| Change | Before | After | Commit |
| --- | --- | --- | --- |
| The exponential over 64 lanes at once | 1.19 ns a score | 0.61 | 88f2332 |
| Lists drawn on four threads, a call for each row | 13 ms a pass of 128 | **26** | 88f2332 |
| The same with one call for each thread | 13 | 5 | 11e9ccc |
| Claiming several panels at once, counting them once, and prefetching inputs | 18.4 ms a pass of 16; 191 of 256 | 16.8; 167 | 11e9ccc |
| Prefetching the next page of keys; huge pages for weights | | Within the noise | 88f2332, 11e9ccc |

I committed the second row without timing it, sure that kernels which release the interpreter lock would run side by side. They
queued for it between calls instead.

On one thread the products alone run at about 100 G multiply-adds a second and are 85% of a short prompt's time. What remains is
mostly traffic between cores: every stage's output is read by all of them.

## A peer that flattered us

conda-forge's llama.cpp (build 9222) has no AVX instruction in its CPU library, and wrote 7 tokens/s in bfloat16 on one thread. With
it, Transformers seemed the peer to beat. Built natively it is the best peer in most columns, and at 88f2332 it was ahead of us on 16 sessions
(721 against 683) and on trees (1,383 against 1,266). That is what found the last three rows above.
docs/models.md has the final comparison.
