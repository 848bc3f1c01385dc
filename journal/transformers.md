# Equal bits from a Transformers model

The cluster scores a position inside a tree of drafts, in a batch with other sessions, from a cache filled in arbitrary
pieces. The reference scores it alone. One different bit can move a 16-bit code, and one code can change a token.

## What it takes

SmolLM2-135M scored the same 96 tokens of held-out text one at a time, in pieces of 6, and all at once. The table counts
the positions where any code differed from the one-at-a-time run, and in brackets those where a top-8 code did.

| Arithmetic | Pieces of 6 | All at once | Same bits with AVX2 as with AVX-512 |
| --- | --- | --- | --- |
| PyTorch, float32 | 96 (5) | 96 (5) | no |
| Our matrix product in the linear layers | 95 (9) | 95 (7) | not run |
| Also our attention | 0 | 77 (7) | yes, but not with PyTorch's scalar kernels |
| Also our activations, norms, sines and cosines | 0 | 0 | yes, and with the scalar kernels |
| PyTorch, float64, rounded to float32 at the end | 0 | 0 | yes |

Fixing the matrix products alone achieves nothing. The third row is the trap: it passes a test with short drafts and fails
on a long prompt. I did not trace the operation. The likely cause is that PyTorch splits a large tensor between threads
(five in that run), and the tail of each part goes through a scalar function with another last bit than the vector one.

Float64 surprised me by passing. It cannot be a guarantee: the noise is still there at about 1e-16, and the final rounding hides
it unless a value lies that close to a boundary. With 49,152 values a position I estimate one changed float in every few
hundred to few thousand positions, and a changed code far more rarely. A fault so rare would pass every check and then
break an audit. It also doubles the memory. I started a 3,840-position run to catch it and stopped it unfinished, as the
machine was overloaded, so the estimate is unmeasured.

Two more options were considered and not built. Padding every product to one fixed shape leaves the bits tied to the BLAS
and the processor, so a firm's servers would have to be identical. Rounding both operands to a 20-bit grid makes a float64
product exact in any order, but costs 8 bytes a weight and precision on activations with outliers.

## The design (e317af5)

**One product.** Each output is a single chain of fused multiply-adds in order of the inner index. Vector lanes hold
different outputs, so vector width and threads cannot matter. The 4 by 32 tile is some 25 lines of LLVM code, to keep its
sums in registers. Linear layers and both halves of attention use it.

**A tree needs no special attention kernel.** A token's slot in the cache always comes after its parent's, so a path meets
its slots in the order of their positions. Slots off the path get weight 0, and adding an exact zero changes no sum. The
softmax's total is an integer, for the same reason. Accepting a draft moves its slots up, and recomputes nothing.

**An allow-list, not a rewrite.** Writing Llama in Numba would have served one family. Instead a `TorchFunctionMode` sees
every operation of the real Transformers network: exact ones pass, eleven are replaced, and any other stops the load.
Of 25 architectures tried with small random weights, 15 ran at once and agreed with PyTorch to a total variation of
1.5e-6 or less. Nine were refused for an operation or their attention, or for giving no context length, and one (StableLM)
failed on a shape with my tiny sizes. GPT-2 only needed an exact operation added to the list.

I expected to pay for this in speed, and hardly did. SmolLM2-135M on a shared AMD EPYC, single runs:

| | Read 300 tokens | One more token |
| --- | --- | --- |
| PyTorch, 1 thread | 1.04 s | 56 ms |
| PyTorch, 4 threads | 0.58 s | 60 ms |
| Ours, up to 4 threads | 0.70 s | 47 to 69 ms |

Attention runs on one thread, which shows on long prompts: 1,000 tokens took 2.7 s and 4,000 took 17.6 s.

## What the first real cluster showed

**The tokenizer changed by being saved.** The base model was refused as drafter for its own fine-tunes. Transformers'
`save_pretrained` had dropped the step that splits digits from `tokenizer.json`. I considered fingerprinting only what each
token spells. But then two files with one fingerprint could split a prompt differently, and the reference would disagree
with the gateway. The fingerprint stays strict, and the example copies the file.

**A drafter runs on the coordinator's loop.** At the reading speeds above, one long prompt would have blocked it for longer
than the 4 s after which a link is dropped. A guess can never change the text, so a slow drafter now runs in a thread and
a late guess is skipped (90eb6d3). This came from the figures, before it happened in a run.

## The trial

At 365640a, three fine-tunes from `examples/fine_tune.py` served a local cluster, with the base model drafting. Five sessions
(one alone, then four at once; all three reconstructions; one prompt of 4,500 characters) equalled `enbanc reference` token
for token, and none paused. The firms accepted 88 of 114 drafted tokens. The lone session wrote 60 tokens in 6.7 s, on a
machine with more runnable processes than cores. The earlier run, whose drafter was refused, took 5.3 s. Those two are not a
fair pair, but a drafter as large as the firms' models has nothing to gain on loopback. Before a pass's reading was limited
to 256 tokens for networks, the long prompt made all four sessions report a pause.

The back end has since been made several times faster with the same bits: see [traced-networks.md](traced-networks.md).
