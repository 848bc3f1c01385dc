# Nothing in a model's folder is passed over

## The problem

A tester, a model, saved SmolLM2-135M-Instruct in float8 with its scales beside the weights. It was served with a perplexity of 224 million, and
`worker check` passed it (WRONG-22). Transformers drops tensors that it does not expect, with a warning. The check compared us with Transformers, which made the same mistake,
and otherwise asked only whether the scores repeat. Garbage repeats.

## What was chosen

Everything in the folder must be accounted for (d49b4bd). Transformers' and PEFT's own reports now stop the load, for unused, missing and misshapen tensors alike.
`models/hf/contents.py` covers what those reports cannot see, which was found by reading their loaders: files that they never open, a `quant_method` that Transformers skips,
a folder's own class under a known `model_type`, settings that PEFT drops, and an adapter's `config.json`.

| Option | Why not |
| --- | --- |
| Apply `weight_scale` ourselves | Each vendor's layout differs, and there was no vendor's file to test with. Transformers' own block FP8 is applied, and gives 14.0 against 13.8 |
| Refuse only names that look like scales | The next format has other names. A bias that the config leaves out is as wrong |
| Refuse every setting that the architecture does not declare | SmolLM2 has two (`is_llama_config`, `transformers.js_config`), and GPT-2 has two. The check lists them instead |

Tensors that an architecture itself declares obsolete, such as old rotary buffers, are still let through.

## The loss

The check measures the loss on three clauses that were written for it. In nats a token:

| Model | Loss | A blind guess | Verdict |
| --- | --- | --- | --- |
| GPT-2 | 2.31 | 10.82 | Passes |
| SmolLM2-135M-Instruct | 2.63 | 10.80 | Passes |
| A stand-in | 3.98 | 10.37 | Passes |
| SmolLM2, with the rows of queries and keys in another order | 3.76 | 10.80 | Passes |
| SmolLM2, with its embeddings one row out | 10.00 | 10.80 | A note |
| SmolLM2, with its first layer zeroed | 11.25 | 10.80 | A note |
| Tiny random Llama, GPT-2 and Gemma | 7.67 to 7.93 | 6.40 | A note |
| SmolLM2 in float8, with the scales deleted | 17.62 | 10.80 | Fails |

It fails 2.3 above a blind guess, which is ten times its perplexity, and notes anything above three quarters of it. The first plan was to fail at the blind guess. But people try
an architecture with random weights, and by its loss such a model cannot be told from the two damaged ones. Nor does any limit part the reordered model from a sound stand-in.
So the loss is a second net, and the figure is always shown.

## Fingerprints that followed the hash seed

Gemma 3, Gemma 4 and OLMo 3 compute their rotary tables in a loop over `set(layer_types)`. The order changes no score, but the fingerprint hashes the steps as they were recorded.
So each such folder had two fingerprints, and a restart could take a firm out of its roster (STOP-23).

| Option | Why not |
| --- | --- |
| Hash the graph in a canonical order | The cleanest, but every model would get a new fingerprint, and the two old ones would still have to be computed |
| Pin `PYTHONHASHSEED` | It must be set before Python starts, and a roster may name the other value |
| Sort the sets of names while tracing | Chosen, in 000bd1b. The sorted order gives one of the two released values, and a second trace in reverse gives the other |

Only a network that loops over such a set is traced twice. The other value is offered as a former fingerprint, which released coordinators already understand.
A roster from before 0.3.0 may have been tied to either value, so a coordinator accepts any name that the server gives the same model. One of 0.3.0 does not.
A set that a future architecture builds without the name `set` would escape. The check's restart would then fail about half the time.
