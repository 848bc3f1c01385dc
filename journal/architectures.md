# Windows, experts and stretched positions

## The problem

A trial with tiny random copies of Transformers' causal types found 102 of 149 refused, every mixture of experts among them.
Gemma 3 loaded with a context of 1,024, its window. Refusals named a PyTorch operation, such as `softmax`, and some were tracebacks.

## What was built (`ae91857`)

**Windows are read from the mask.** A layer may pass `sliding_window` to its attention, but Transformers' plain attention obeys only the mask.
So the trace asks each mask's rule what eight positions see, and accepts the whole text or a window. Chunks and other patterns are refused.
The kernel skips the pages before the window and gives the other early slots weight 0, as it does other drafts' slots. A draft's window goes by its
position, not its slot. We did not drop old keys, although that would save most of Gemma 3's cache: rollbacks, shared prefixes and
hand-overs all take the states of any start of a text, at one size a token.

**Caps and sinks** are a table of constants for each layer. A sink is one more score, and the softmax's total is an integer, so its place cannot matter.
The check now compares with Transformers' plain attention, which applies both.

**Experts.** Routers are traced like any other code, with new steps for softmax, top k, gather, sum, comparison and selection. That served DeepSeek-V3's
grouped routing with no code of its own. Equal scores go to the earlier expert. The products are one step for all of a token's choices. Two designs
were dropped on paper. A step for each choice reads an expert's weights up to k times a pass. A task for each expert leaves most tasks empty when one token
chooses 8 of 128. So a task takes two panels from every chosen expert, and sorts the choices itself.

**LongRoPE** changes the factors of all tokens, the early ones too, once a text passes the original context (4,096 for Phi-4-mini). Only the last option was built.

| Option | Against it |
| --- | --- |
| Always the long factors | Differs from Transformers on every short text, which is what firms tune on |
| Each token by its own position | Early keys and late queries are turned by different factors, which the model never saw |
| Both states for every token | Twice the work for short texts, and twice the bytes for all |
| A cache for each set of factors | The start of a long text is read twice, the second time in one long pass |

The state that is shared or handed over is the one that a token has as the last of a text. That depends on its prefix alone, so the prefix cache and the twins
need know nothing of the switch. A tree of drafts that straddles it uses both caches. The long pass remains: each server that takes a long text's states reads the original context.
With SmolLM2-135M given LongRoPE at 4,096, on three threads of an overloaded machine, token 4,096 took 0.05 s and the next 38 s, as long as the whole prompt.
Each hit of the prefix cache on a longer text took 35 s too. So a long cache now copies its start from any open one that has it.

Dynamic scaling begins only beyond the context, so it is served as plain rotary positions. YaRN needed only its context.

## Results

The first trial's script was lost, so we shrank the types anew: four layers of width 64, windows of 40, and 200 positions compared. Of Transformers 5.27.1's
204 causal types, 178 ran in Transformers itself at that size.

| | `e57d2b1` | Now |
| --- | --- | --- |
| Served, and within 0.0002 in total variation with float32 state | 49 | 91 |
| Refused | 123 | 87 |
| Tracebacks | 6 | 0 |

All 49 still answer to the fingerprints that `e57d2b1` printed. Of the refused, 24 have recurrent layers, 5 sparse attention and 2 convolutions. Most of the rest are
encoders, translators or early decoders, but Llama 4, DeepSeek-V2 and Phi-MoE are refused for their rotary code.

A trained mixture, Granite 3.1 1B-A400M Instruct (by IBM, Apache-2.0), is within 0.00002 of Transformers at each of 1,000 positions with float32 state.
No trained Gemma, Phi or gpt-oss was tried. A tiny gpt-oss with hand-made MXFP4 experts loads and agrees, expanded to bfloat16.

One type, AFMoE, seemed wrong by 0.2. Its random routers start at zero, so all experts tied, and PyTorch breaks ties in another way. With random routers it agrees.
The tests' tiny models therefore get random biases, norms and sinks.
