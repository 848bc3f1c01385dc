# Loading without a second copy of the weights

**The problem.** Four layers of an 8B shape (2,048 MiB of bfloat16) peaked at 6,836 MiB while they loaded at `e57d2b1`. Transformers held
a float32 copy, the trace packed a second, and the program then copied all panels into one block. `enbanc up` also loaded every firm's model,
only to learn its fingerprint, and kept PyTorch for life.

| Option | Outcome |
| --- | --- |
| Load in the file's own type, mapped | Not built. Norms stored in float32 would be rounded, and tables that a model computes as it starts, such as Gemma's embedding scale, would change. So would old fingerprints. Stacking experts would still copy them |
| Untouched float32 tensors, filled when an operation reads them | Not built. A read that we failed to intercept would see zeros, in silence |
| A tensor subclass that records views, stacks and joins, and reads the file for anything else | Chosen, `6bba0d2`. Transformers renames and ties as usual, and sees float32 throughout |

Matrices are packed in pieces of 256K weights, straight into their final block. The file is mapped anew for each piece, since mapped pages count as resident.

| The slice, MiB | Weights | Process before | Peak | Growth / weights |
| --- | --- | --- | --- | --- |
| `e57d2b1` | 2,048 | 507 | 6,836 | 3.09 |
| Lazy, bfloat16 | 2,048 | 515 | 2,723 | 1.08 |
| Lazy, 8 bits | 1,088 | 516 | 1,717 | 1.10 |
| Lazy, 4 bits | 672 | 516 | 1,294 | 1.16 |

These are `VmRSS` after a tiny model has loaded, and `VmHWM`. The process before is Python, PyTorch, Transformers and the kernels. Loading took 24 s
against 20, once each on a busy machine: a float matrix is read three times, to hash it, to learn whether it is bfloat16, and to pack it.

**Wrong guesses.** I assumed that nothing writes to a loaded weight. PEFT copies saved embeddings into the base, PiSSA replaces the matrices that it adapts,
and one architecture zeroes a row. Replacing is now recorded, and an edit in place makes the network load whole.

**Fingerprints.** Of 117 tiny random architectures, saved in turn as bfloat16, float16 and float32, `e57d2b1` loads 46. All 46 kept every fingerprint at `e0147be`, as did SmolLM2-135M and the slice.

`enbanc up` still needs fingerprints before any worker starts, because it seeds the roster first. On a directory's first start a child process loads the models one at a time, and ends.
