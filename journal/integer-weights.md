# 8- and 4-bit weights with the same bits everywhere

**The problem.** At `e57d2b1`, a lone session's pass was bound by memory, and reading at real widths ran at about 95% of the float32 peak. Only fewer bytes a weight and
a cheaper multiplication could gain more. Scores must still not depend on the batch, the threads or the processor.

| Arithmetic | Outcome |
| --- | --- |
| bfloat16 dot products | Not built. They round in their own way, which other processors could only emulate slowly, and save no bytes |
| Integer weights, widened to float32 in the tile | Not built. It saves bytes but no arithmetic |
| One scale for a whole row, and one integer sum | Not built. It is the quickest, but an outlier among the inputs would cost all the others their precision |
| A scale for each 32 weights and for each 32 inputs | Chosen, `6bba0d2`. A block's sum is an integer, so any order gives it. Blocks are added in order, by fused multiply-adds |

With VNNI, a block of 16 columns takes 8 dot products, a multiplication and a multiply-add, where float32 takes 32. So the limit is 3.2 times float32's.
Without VNNI or [AVX2](#avx2-df60074), the code multiplies 16-bit pairs. Kernels compiled for this Zen 5, for Haswell and for plain x86-64 gave equal bits. Arm was not tried.
A 4-bit code stands for the top of a byte, so both widths share one offset and one rounding of the inputs.

**The folder** keeps each tensor under its own name and shape, as codes and scales, and not as panels: a later release can then change its tiles.
The converter traces the network to learn which tensors are multiplied and along which axis, so GPT-2's transposed matrices and stacked experts need no names.

| SmolLM2-135M-Instruct, `bed3dfb` | Folder, MiB | Perplexity |
| --- | --- | --- |
| bfloat16 | 256, the weights alone | 14.13 |
| 8 bits | 140 | 14.20 |
| 4 bits | 92 | 16.20 |

The text was 11,478 tokens of four licences: Apache 2.0, MPL 2.0, Artistic and GFDL 1.3. The 4-bit rounding uses no calibration text.

**A surprise.** Rounding the inputs hardly moves the loss, but it moves single rows. Against Transformers with the same dequantized weights, the total variation
on the check's two short clauses had a median of 0.03, and reached 0.09. So the check allows 0.2 for such a model, which catches only gross faults.
The kernels are instead tested bit for bit against their definition.

## AVX2 (`df60074`)

All tuning had been on AVX-512. The first [timing on quiet cores](engines-compared.md#whole-servers) fell on an older EPYC, where 8 bits were no quicker than 16.
AVX2's product of bytes can be kept from saturating. At 8 bits the weight gives its sign to the input, which is never -128. At 4 bits a whole block's sum fits 16 bits.
The sums are the same integers, so no fingerprint changes.

| G multiply-adds a second | 8 bits | 4 bits | Attention |
| --- | --- | --- | --- |
| 16-bit pairs, and float tiles of 3 rows | 19 to 22 | 18 to 20 | 21 |
| Bytes, and float tiles of 6 rows by half a panel | 25 | 33 | 24 |
| The same, in a loop that LLVM may not unroll | 28 | 40 | 25 |

These are medians on one busy AVX-512 core, with the kernels compiled for AVX2 and their data in its cache. Unrolled, a third of the instructions went to the stack.
Inline assembly would have fixed the order, but llvmlite cannot parse it.
