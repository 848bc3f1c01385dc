"""Tuning a network as a drafter."""

import os
import re
import subprocess
import sys

import pytest

from enbanc.client import Client
from enbanc.domain.turn import Turn
from enbanc.lab.conditions import plain
from enbanc.models.card import ModelError, load_tokenizer
from enbanc.models.distilled import lessons
from enbanc.models.distilled.acceptance import acceptance
from enbanc.models.distilled.prompts import Prompts
from enbanc.models.firms import load_model
from enbanc.models.standins import public_documents
from tests.models.tiny import add_conventions, byte_level_tokenizer, save_tiny, save_tokenizer


def distil(home, out, *flags):
    command = [sys.executable, "-m", "enbanc", "distil", "--samples", home / "lessons", "--out", home / out]
    one_thread = os.environ | {"NUMBA_NUM_THREADS": "1"}  # on a busy machine, more would only wait
    return subprocess.run([*command, *flags], capture_output=True, text=True, env=one_thread)


def save_adapter(base, folder):
    import peft

    config = peft.LoraConfig(r=4, lora_alpha=2, target_modules="all-linear", init_lora_weights=False)
    peft.get_peft_model(save_tiny(base), config).save_pretrained(folder, save_embedding_layers=False)
    add_conventions(base, ends=[0])
    (folder / "base").symlink_to(base)


@pytest.mark.heavy
def test_the_base_of_a_clusters_adapters_is_tuned_on_public_prompts(tmp_path, start_cluster, monkeypatch):
    tune = pytest.importorskip("enbanc.models.distilled.tune")
    save_adapter(tmp_path / "base", tmp_path / "firm")
    cluster = start_cluster(plain(1), "--model", str(tmp_path / "firm"))
    assert load_model(cluster.directory / "drafter").vocabulary.size == 600
    client = Client(cluster.url, cluster.manifest.user_key)
    private = client.generate("Acme will buy Zenith", max_tokens=9)

    done = distil(tmp_path, "drafter", "--dir", cluster.directory, "--tokens", "8000")
    assert done.returncode == 0, done.stderr
    before, after = (float(share) for share in re.findall(r"([\d.]+)% guessed", done.stdout))
    assert [session.id for session in client.history()] == [private.id]
    cluster.stop()
    weights, config = ((tmp_path / "drafter" / name).stat() for name in ("model.safetensors", "config.json"))
    assert weights.st_mode == config.st_mode

    tokenizer = load_tokenizer(tmp_path / "base")
    whole = (tmp_path / "lessons").read_bytes()
    (tmp_path / "lessons").write_bytes(whole + b'{"number": 9')
    with lessons.opened(tmp_path / "lessons", tokenizer) as file:
        assert not any("Zenith" in tokenizer.decode(each.prompt) for each in file.training + file.held_out)
    assert (tmp_path / "lessons").read_bytes() == whole
    assert acceptance(load_model(tmp_path / "firm"), file.held_out) == (1, 1)
    assert round(100 * acceptance(load_model(tmp_path / "drafter"), file.held_out).first, 1) == after
    assert round(100 * acceptance(load_model(tmp_path / "base"), file.held_out).first, 1) == before

    monkeypatch.setattr(tune, "_RATE", 2e-3)  # the default suits real networks, whose weights are far smaller
    tune.tune(tmp_path / "base", file.training * 6, tokenizer.vocabulary, tmp_path / "taught", 1, print)
    assert 100 * acceptance(load_model(tmp_path / "taught"), file.held_out).first > before + 5
    assert distil(tmp_path, "again", "--base", tmp_path / "base", "--tokens", "1000").returncode == 0


@pytest.mark.heavy
def test_what_cannot_work_is_refused_before_any_text_is_generated(tmp_path):
    pytest.importorskip("peft")
    save_adapter(tmp_path / "base", tmp_path / "firm")
    assert "would take weeks" in distil(tmp_path, "out", "--tokenizer", tmp_path / "base").stderr
    assert "whole Transformers model" in distil(tmp_path, "out", "--base", tmp_path / "firm").stderr
    other = save_tokenizer(tmp_path / "other", byte_level_tokenizer(500))
    flags = "--base", tmp_path / "base", "--tokenizer", other
    assert "another tokenizer" in distil(tmp_path, "out", *flags).stderr
    assert not (tmp_path / "lessons").exists()


def test_held_out_prompts_are_not_among_the_training_ones(tmp_path):
    add_conventions(save_tokenizer(tmp_path))
    tokenizer = load_tokenizer(tmp_path)
    prompts = Prompts(public_documents(tokenizer)[:12], tokenizer)
    training, held_out = (
        {tuple(prompts.draw(number, held_out=held)) for number in range(300)} for held in (False, True)
    )
    for drawn in training, held_out:
        assert {len(prompt) if isinstance(prompt[0], Turn) else 0 for prompt in drawn} == {0, 1, 3}
    assert not [prompt for prompt in training & held_out if isinstance(prompt[0], Turn) or len(prompt) > 20]
    with pytest.raises(ModelError, match="at least 8 different paragraphs"):
        Prompts([public_documents(tokenizer)[0][:50]], tokenizer)


@pytest.mark.parametrize("line", [b"{]", b'{"number":1,"seed":1,"prompt":[600],"output":[1]}'])
def test_a_damaged_file_is_named_and_left_alone(tmp_path, line):
    tokenizer, path = load_tokenizer(save_tokenizer(tmp_path)), tmp_path / "lessons"
    path.write_bytes(content := f"enbanc lessons 1 {tokenizer.splitter}\n".encode() + line + b"\ntorn")
    with pytest.raises(ModelError, match="is damaged"), lessons.opened(path, tokenizer):
        pass
    assert path.read_bytes() == content
