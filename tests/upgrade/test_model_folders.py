"""Where a Transformers folder's fingerprint has changed, the changelog's second folder has the old one."""

import json
import os
import subprocess
import sys
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from enbanc.models.firms import load_model
from tests.models.tiny import save_adapter, save_tiny
from tests.upgrade.releases import unpack

pytest.importorskip("peft")
pytestmark = pytest.mark.heavy

PRINT = """
import pathlib, sys
from enbanc.models.firms import load_model
print(load_model(pathlib.Path(sys.argv[1])).fingerprint)
"""
NAMES = """
import hashlib, pathlib, sys, numpy as np
from enbanc.models.firms import load_model
from enbanc.models.offers import offers_of

def bits(model):
    text = np.random.default_rng(0).integers(2, 600, min(model.context, 300), np.int32)
    rows = [model.probabilities(1, text[:size]) for size in range(1, len(text) + 1)]
    return hashlib.sha256(np.array(rows).tobytes() + model.save(1, text, 0).tobytes()).hexdigest()

for folder in sys.argv[1:]:
    names = (model := load_model(pathlib.Path(folder))).by_fingerprint()
    offers = offers_of(model, *[1] * (offers_of.__code__.co_argcount - 1))  # A release has one more.
    print(*(f"{x.model}/{x.context}/{x.probe}/{x.open_tokens}/{bits(names[x.model])}" for x in offers))
"""


def fingerprint_under(release: str, folder: Path) -> str:
    released = os.environ | unpack(release)
    return subprocess.check_output([sys.executable, "-c", PRINT, folder], env=released, text=True).strip()


def links_to(folder: Path, without: Collection[str] = ()) -> Path:
    (second := folder.with_name("second")).mkdir()
    for file in folder.iterdir():
        if file.name not in without:
            (second / file.name).symlink_to(file)
    return second


def test_a_model_still_answers_to_its_released_fingerprint(tmp_path: Path) -> None:
    save_tiny(tmp_path)
    assert load_model(tmp_path).formers[-1].fingerprint == fingerprint_under("4306bb9", tmp_path)


def test_fingerprints_do_not_follow_the_hash_seed_and_released_ones_keep_their_bits(tmp_path: Path) -> None:
    """The two seeds put a set of the two kinds of layer in either order."""
    kinds = {"layer_types": ["sliding_attention", "full_attention"], "head_dim": 12, "sliding_window": 70}
    own = {
        "gemma4_text": {"vocab_size_per_layer_input": 610, "global_head_dim": 12},
        "qwen3": {"use_sliding_window": True},
    }
    folders = [tmp_path / name for name in ("gemma3_text", "gemma4_text", "olmo3", "qwen3", "llama")]
    for folder in folders:
        save_tiny(folder, folder.name, **kinds, **own.get(folder.name, {}))

    def names(environment: dict[str, str], seed: str) -> list[list[str]]:
        environment = os.environ | environment | {"PYTHONHASHSEED": seed}
        printed = subprocess.check_output([sys.executable, "-c", NAMES, *folders], env=environment, text=True)
        return [line.split() for line in printed.splitlines()]

    with ThreadPoolExecutor(2) as both:
        one, other, *released = both.map(names, [{}, {}, *[unpack("e57d2b1")] * 2], "1212")
    assert one == other
    for now, first, second in zip(one, *released, strict=True):
        assert set(now[1:]) == {*first, *second}
        assert now[0].split("/")[1] == "1024"
    assert [len(now) for now in one] == [4, 4, 4, 3, 3]


def test_whole_weights_beside_an_adapter(tmp_path: Path) -> None:
    save_adapter(tmp_path)
    save_tiny(folder := tmp_path / "adapter", seed=1)
    old = fingerprint_under("5b9b6e0", folder)
    assert load_model(folder).formers[-1].fingerprint != old
    assert load_model(links_to(folder, ["model.safetensors"])).formers[-1].fingerprint == old


def test_a_special_token_that_tokenizer_json_lacks(tmp_path: Path) -> None:
    save_tiny(folder := tmp_path / "model")
    (folder / "tokenizer_config.json").write_text(json.dumps({"additional_special_tokens": ["<turn>"]}))
    old = fingerprint_under("5b9b6e0", folder)
    assert load_model(folder).formers[-1].fingerprint != old
    assert load_model(links_to(folder, ["tokenizer_config.json"])).formers[-1].fingerprint == old


def test_rotary_tables_that_pytorch_computed(tmp_path: Path) -> None:
    """Whether they differ from the correctly rounded ones depends on the processor."""
    rope = {"rope_type": "default", "rope_theta": 1e6}
    save_tiny(folder := tmp_path / "model", "qwen3", head_dim=128, rope_parameters=rope)
    second = links_to(folder)
    (second / "enbanc.json").write_text('{"backend": "transformers", "native_tables": true}')
    assert load_model(second).formers[-1].fingerprint == fingerprint_under("34a7c3e", folder)
