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
