# Weights are digested, as states are (WRONG-93)

**Problem.** A model that tested the release flipped one bit in the embedding of a firm's only server. After two rounds of probes, 6 of 6 drafts were wrong under a clean status. The probes have eleven distinct tokens, so they read eleven rows of the embedding. The manual said that nothing could detect this, which was untrue.

**Rule.** A model names the arrays that never change once it is loaded, in `fixed_arrays`. For the stand-ins those are all tables. For a network they are every packed matrix, in floats or integers, every constant and the program's instructions, which covers an adapter's factors. A worker digests them at load, and again 10 s after each digest has ended. A mismatch is treated as a failed probe: the server exits and its twins drop its states, or it drops the model if no roster needs it.

The digest is the one that guards parked states. Any change to one word shows.

## Cost

Medians of seven, on four cores of a machine that was busy with other work.

| Weights | Size | Processor time for a digest | Share of one core |
| --- | --- | --- | --- |
| A stand-in | 37 MB | 1.9 ms | 0.02% |
| SmolLM2-135M | 269 MB | 18 ms, in 24 ms | 0.18% |
| Random words | 1 GiB | 46 ms | 0.46% |

SmolLM2-135M's pass of one token on two threads took 13.8 ms alone, and 27.5 ms beside a thread that digested without pause. A digest runs for 24 ms in 10 s, so passes lose about 0.1%, which is computed from those figures. No larger model was run. In general a digest reads as much memory as one pass of one token.

## Options

| Option | Why not |
| --- | --- |
| Digest after every pass, before its scores leave | The only way to commit no wrong token. It would more than double a short pass: 18 ms on top of 14 |
| A slice after each pass, on the passes' thread | Every pass pays, and an idle server needs a second timer. Weights are only read, so another thread needs no lock |
| Probes with more tokens | They would need the whole vocabulary, every expert, and every n-gram of a stand-in |
| Reload the weights and go on | Nothing vouches for the rest of that process's memory |

## Limits

Tokens that are decided between the flip and the next digest can be wrong, and an audit shows them. Compiled code, the decoding rule's own tables and a coordinator's memory are not digested. A firm's own back end is covered only for the arrays that it names, and those must be in the host's memory.

**Tests.** `tests/worker/test_weights.py` flips a bit in every matrix and constant that a network's instructions point to, with an adapter on a float, an 8-bit and a 4-bit base, and in every table of a stand-in.
