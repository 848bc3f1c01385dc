"""Compiles this back end's kernels, which are the same for every network.

It runs a tiny network of its own. A firm's might not fit in memory beside the worker that is serving it.
"""

import tempfile
from pathlib import Path

import numpy as np
import tokenizers
import transformers

from enbanc.models.hf.model import TransformersModel
from enbanc.models.probe import probe, score_one_token


def warm() -> None:
    tokenizer = tokenizers.ByteLevelBPETokenizer()
    tokenizer.train_from_iterator([], special_tokens=["<end>"], show_progress=False)
    sizes = {"hidden_size": 32, "intermediate_size": 32, "num_hidden_layers": 1, "num_attention_heads": 2}
    tokens = {"vocab_size": tokenizer.get_vocab_size(), "bos_token_id": 0, "eos_token_id": 0}
    transformers.logging.disable_progress_bar()
    with tempfile.TemporaryDirectory() as folder:
        transformers.LlamaForCausalLM(transformers.LlamaConfig(**sizes, **tokens)).save_pretrained(folder)
        tokenizer.save(f"{folder}/tokenizer.json")
        model = TransformersModel(Path(folder))
    probe(model)
    score_one_token(model)
    prefix = np.arange(1, 9, dtype=np.int32)
    model.restore(1, prefix, [model.save(0, prefix, 0)])
