"""Small Transformers folders with random weights."""

import functools
import json

import numpy as np
import tokenizers

from enbanc.decoding.arrays import ASK, Batch
from enbanc.models.standins import held_out_documents

TEXT = np.random.default_rng(0).integers(2, 600, 70, np.int32)
TEMPLATE = (
    "{% for message in messages %}<role>{{ message.role }}\n{{ message.content }}{{ eos_token }}\n"
    "{% endfor %}{% if add_generation_prompt %}<role>assistant\n{% endif %}"
)
THINKING = (
    "{% for message in messages %}{% set content = message.content.split('</think>')[-1] %}"
    "<role>{{ message.role }}\n{{ content }}{{ eos_token }}\n"
    "{% endfor %}{% if add_generation_prompt %}<role>assistant\n<think>\n{% endif %}"
)
"""As a reasoning model's: it drops earlier thoughts, and opens a new one where the assistant begins."""


@functools.cache
def byte_level_tokenizer(size=600):
    tokenizer = tokenizers.ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(
        held_out_documents()[:9], size, special_tokens=["<end>", "<role>"], show_progress=False
    )
    return tokenizer.to_str()


def add_conventions(folder, template=TEMPLATE, ends=(0, 1)):
    """Make the folder an instruction-tuned one's: a chat template, and several tokens that end a text."""
    (folder / "generation_config.json").write_text(json.dumps({"eos_token_id": ends}))
    (folder / "tokenizer_config.json").write_text(
        json.dumps({"chat_template": template, "eos_token": "<end>"})
    )


def save_tokenizer(folder, content=None):
    folder.mkdir(exist_ok=True)
    (folder / "config.json").write_text('{"bos_token_id": 0, "eos_token_id": 0}')
    (folder / "tokenizer.json").write_text(content or byte_level_tokenizer(), encoding="utf-8")
    return folder


def save_tiny(folder, architecture="llama", seed=0, **changes):
    """Its sizes are no multiples of any vector's width. Returns the network as Transformers runs it."""
    import torch
    import transformers

    sizes = {"hidden_size": 72, "intermediate_size": 100, "num_hidden_layers": 2, "num_attention_heads": 6}
    if architecture not in ("gpt2", "gpt_neox"):
        sizes["num_key_value_heads"] = 2
    tokens = {"vocab_size": 610, "bos_token_id": 0, "eos_token_id": 0, "pad_token_id": None}
    options = {**sizes, **tokens, "max_position_embeddings": 1024, "initializer_range": 0.2, **changes}
    if architecture == "gemma3":  # It also reads images, and so nests its config.
        vision = {**sizes, "image_size": 28, "patch_size": 14}
        options = {
            "text_config": options,
            "vision_config": vision,
            "mm_tokens_per_image": 4,
            "eos_token_id": 0,
        }
    torch.manual_seed(seed)
    network = transformers.AutoModelForCausalLM.from_config(
        transformers.AutoConfig.for_model(architecture, **options)
    )
    network.save_pretrained(folder)
    (folder / "tokenizer.json").write_text(byte_level_tokenizer(), encoding="utf-8")
    return network.eval().requires_grad_(False)


def assert_close(model, prefix, expected):
    """To Transformers' probabilities, as nearly as each width of state allows."""
    np.testing.assert_allclose(model.widened().probabilities(0, prefix), expected, rtol=1e-3, atol=1e-9)
    np.testing.assert_allclose(model.probabilities(0, prefix), expected, rtol=0.05, atol=1e-9)


def require_same_in_random_trees(model, fresh, three_texts):
    """Sessions share passes, accept drafts and roll back. `fresh` reads each prefix alone and anew."""
    trunks, random = dict(enumerate(map(list, three_texts), 1)), np.random.default_rng(1)
    for _ in range(25):
        tokens, places = [], []
        for handle in random.integers(1, 4, 4).tolist():
            trunk, start, branches = trunks[handle], len(tokens), [[]]
            tokens += trunk
            for _ in range(6):
                branches.append([*branches[random.integers(len(branches))], int(random.integers(5, 7))])
            for branch in branches[random.integers(3) :]:
                places.append((handle, start, len(trunk), len(tokens), len(branch)))
                tokens += branch
            back = max(1, len(trunk) - 3) if random.random() < 0.2 else len(trunk)
            trunks[handle] = trunk[:back] + branches[random.integers(7)] + [9] * int(random.integers(2))
        asks = np.zeros(len(places), ASK)
        asks[["handle", "trunk", "trunk_size", "branch", "branch_size"]] = places
        batch = Batch(np.array(tokens, np.int32), asks)
        rows = list(model.rows(batch))
        for position in random.integers(len(asks), size=8):
            fresh.forget(0)
            np.testing.assert_array_equal(rows[position], fresh.probabilities(0, batch.prefix(position)))


def save_adapter(folder, architecture="llama", sizes=None, **options):
    """Saves folder/base and folder/adapter. Returns the adapted network as PEFT runs it."""
    import peft

    base = save_tiny(folder / "base", architecture, **sizes or {})
    base.name_or_path = "../base"
    config = {
        "r": 5,
        "target_modules": "all-linear",
        "init_lora_weights": False,
        "lora_dropout": 0.5,
        **options,
    }
    network = peft.get_peft_model(base, peft.LoraConfig(task_type="CAUSAL_LM", **config))
    network.save_pretrained(folder / "adapter", save_embedding_layers=False)
    return network.eval().requires_grad_(False)
