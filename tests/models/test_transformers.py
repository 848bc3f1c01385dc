import json
import os
import subprocess
import sys

import numpy as np
import pytest

from enbanc.decoding.arrays import ASK, Batch
from enbanc.models.card import ModelError
from enbanc.models.check import check
from enbanc.models.firms import load_model
from enbanc.models.hf.machine import Machine
from tests.models.families import FAMILIES, save_family
from tests.models.tiny import assert_close, require_same_in_random_trees, save_tiny

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.heavy

TEXT = np.random.default_rng(0).integers(2, 600, 700, np.int32)


@pytest.mark.parametrize(
    ("architecture", "changes"),
    [
        ("llama", {}),
        ("qwen3", {}),
        ("gemma", {}),
        ("gpt2", {}),
        ("nemotron", {"hidden_size": 96}),
        ("gpt_neox", {"rotary_pct": 0.5}),
        ("mistral", {"sliding_window": 320}),
    ],
)
def test_probabilities_are_those_of_transformers_and_do_not_depend_on_cuts(tmp_path, architecture, changes):
    network = save_tiny(tmp_path, architecture, **changes)
    model = load_model(tmp_path)
    expected = network(torch.tensor(TEXT[None, :300]).long()).logits[0, :, :600].softmax(-1).numpy()
    for size in (1, 2, 33, 34, 299, 300):
        resumed = model.probabilities(0, TEXT[:size])
        assert_close(model, TEXT[:size], expected[size - 1])
        np.testing.assert_array_equal(resumed, model.probabilities(size, TEXT[:size]))
    assert model.context == 1024


@pytest.mark.parametrize("budget_mib", ["4096", "0"])
def test_random_trees_rollbacks_and_evictions_never_change_a_bit(tmp_path, monkeypatch, budget_mib):
    monkeypatch.setenv("ENBANC_KV_CACHE_MIB", budget_mib)
    save_tiny(tmp_path)
    require_same_in_random_trees(load_model(tmp_path), load_model(tmp_path), [[0], TEXT[:30], TEXT[:250]])


@pytest.fixture
def tokens_run(monkeypatch):
    """How many tokens each forward pass had."""
    counts, run = [], Machine.run
    monkeypatch.setattr(
        Machine, "run", lambda self, rows, wanted: counts.append(len(rows)) or run(self, rows, wanted)
    )
    return counts


def test_neither_an_accepted_draft_nor_a_shared_prefix_is_run_again(tmp_path, tokens_run):
    save_tiny(tmp_path)
    model, asks = load_model(tmp_path), np.zeros(3, ASK)
    asks[["trunk_size", "branch", "branch_size"]] = [(100, 500, 2), (100, 100, 1), (100, 100, 3)]
    tokens_run.clear()
    model.read(0, TEXT[:100])
    list(model.rows(Batch(TEXT, asks)))
    model.restore(1, TEXT[:70], [model.save(0, TEXT[:33], 0), model.save(0, TEXT[:70], 33)])
    np.testing.assert_array_equal(model.probabilities(0, TEXT[:104]), model.probabilities(1, TEXT[:104]))
    assert tokens_run == [100, 5, 1, 34 + 1]  # and the one that tests the states


def test_no_cache_is_dropped_within_the_declared_space(tmp_path, monkeypatch, tokens_run):
    monkeypatch.setenv("ENBANC_KV_CACHE_MIB", "1")
    save_tiny(tmp_path)
    model = load_model(tmp_path)
    sessions = model.open_tokens // 101
    for size in (100, 101):
        tokens_run.clear()
        for handle in range(sessions):
            model.probabilities(handle, TEXT[:size])
    assert tokens_run == [1] * 29


def test_the_number_of_threads_changes_no_bit(tmp_path, monkeypatch):
    save_tiny(tmp_path, "qwen3")
    rows = set()
    for threads in ("1", "3", "7"):
        monkeypatch.setenv("ENBANC_THREADS", threads)
        model = load_model(tmp_path)
        rows.add(b"".join(model.probabilities(0, TEXT[:size]).tobytes() for size in range(300, 700, 13)))
    assert len(rows) == 1


def test_it_passes_the_worker_check(tmp_path):
    save_tiny(tmp_path)
    findings = {finding.name: finding.passed for finding in check(tmp_path)}
    assert list(findings.values()) == [True] * 12
    assert "same from a shared prefix" in findings


@pytest.mark.parametrize(
    ("family", "options"),
    [
        ("gpt2", {}),
        ("qwen3", {"rope_parameters": {"rope_type": "default", "rope_theta": 1e6}, "head_dim": 128}),
        *((family, {}) for family in ("gemma2", "phi3", "gpt_oss")),
    ],
)
def test_another_instruction_set_gives_the_same_fingerprint_and_bits(tmp_path, family, options):
    save_family(tmp_path, family) if family in FAMILIES else save_tiny(tmp_path, family, **options)
    script = """
import numpy as np, pathlib
from enbanc.models.firms import load_model
model = load_model(pathlib.Path())
print(model.fingerprint, model.probabilities(0, np.arange(300, dtype=np.int32)).tobytes().hex())
"""
    plain = {**os.environ, "NUMBA_CPU_NAME": "generic", "ATEN_CPU_CAPABILITY": "default"}
    printed = subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, env=plain, text=True)
    model = load_model(tmp_path)
    row = model.probabilities(0, np.arange(300, dtype=np.int32))
    assert printed.split() == [model.fingerprint, row.tobytes().hex()]


@pytest.mark.parametrize("across", [lambda x: x - x[:, :1], lambda x: x * torch.arange(x.shape[1])[:, None]])
def test_a_network_that_looks_across_a_pass_is_refused(tmp_path, monkeypatch, across):
    norm = type(save_tiny(tmp_path).model.norm)
    monkeypatch.setattr(norm, "forward", lambda self, x: across(x))
    with pytest.raises(ModelError, match="its own kind of normalization"):
        load_model(tmp_path)


def test_scores_that_are_not_numbers_fail_only_their_own_prefix(tmp_path):
    network = save_tiny(tmp_path)
    network.model.embed_tokens.weight[599] = torch.nan
    network.save_pretrained(tmp_path)
    model, prefix = load_model(tmp_path), np.array([5, 6, 7], np.int32)
    before = model.probabilities(0, prefix)
    with pytest.raises(ModelError, match="not numbers"):
        model.probabilities(0, np.array([5, 599, 7], np.int32))
    np.testing.assert_array_equal(model.probabilities(0, prefix), before)


def test_weights_and_configuration_are_in_the_fingerprint(tmp_path):
    variants = [{}, {}, {"seed": 1}, {"rms_norm_eps": 1e-3}]
    for index, variant in enumerate(variants):
        save_tiny(tmp_path / str(index), **variant)
    first, *others = (load_model(tmp_path / str(index)).fingerprint for index in range(4))
    assert [other == first for other in others] == [True, False, False]


def test_pickled_weights_are_refused(tmp_path):
    torch.save(save_tiny(tmp_path).state_dict(), tmp_path / "pytorch_model.bin")
    (tmp_path / "model.safetensors").unlink()
    with pytest.raises(ModelError, match="safetensors weights"):
        load_model(tmp_path)


def edit_config(folder, **changes):
    config = folder / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | changes))


def test_code_in_the_folder_is_never_run(tmp_path):
    save_tiny(tmp_path)
    (tmp_path / "own.py").write_text(f"open({str(tmp_path / 'ran')!r}, 'w')")
    edit_config(tmp_path, model_type="own", auto_map={"AutoConfig": "own.A", "AutoModelForCausalLM": "own.B"})
    with pytest.raises(ModelError, match="custom code"):
        load_model(tmp_path)
    assert not (tmp_path / "ran").exists()


def test_missing_weights_are_not_made_up(tmp_path):
    save_tiny(tmp_path)
    edit_config(tmp_path, num_hidden_layers=3)
    with pytest.raises(ModelError, match="lacks the weights"):
        load_model(tmp_path)


def test_a_setting_that_only_rare_text_reaches_is_in_the_fingerprint(tmp_path):
    for clip in (1e4, 2e4):
        save_tiny(tmp_path / str(clip), "olmo", clip_qkv=clip)
    one, other = (load_model(folder) for folder in tmp_path.iterdir())
    assert one.fingerprint != other.fingerprint
    assert one.formers[-1].fingerprint == other.formers[-1].fingerprint


def test_writing_over_loaded_weights_changes_no_score(tmp_path):
    """With 32 columns of float32, a matrix needs no rearranging, so nothing else would copy it."""
    save_tiny(tmp_path, "gpt2", hidden_size=32, num_attention_heads=2)
    model, prefix = load_model(tmp_path), np.arange(9, dtype=np.int32)
    before = model.probabilities(0, prefix)
    with (weights := tmp_path / "model.safetensors").open("r+b") as file:
        file.write(bytes(weights.stat().st_size))
    np.testing.assert_array_equal(model.probabilities(1, prefix), before)


def test_evaluating_holds_one_passage_at_a_time(tmp_path, monkeypatch):
    from enbanc.cli import evaluate

    save_tiny(tmp_path)
    model, held = load_model(tmp_path), []
    monkeypatch.setattr(evaluate, "load_model", lambda _: model)
    evaluate.measure(tmp_path, ["The Licensee shall pay."] * 3, lambda *_: held.append(len(model._caches)))
    assert held == [0, 0, 0]


@pytest.mark.parametrize("fault", [None, "another model's", "in another order", "one early value"])
def test_given_states_are_used_if_they_are_right_and_read_again_if_not(tmp_path, monkeypatch, fault):
    for seed in (0, 1):
        save_tiny(tmp_path / str(seed), "llama", seed)
    model, text = load_model(tmp_path / "0"), TEXT[:100]
    right = model.probabilities(1, text)
    states = (load_model(tmp_path / "1") if fault == "another model's" else model).save(1, text[:-1], 0)
    if fault == "in another order":
        states[:-1] = np.roll(states[:-1], 1, axis=1)
    elif fault == "one early value":
        states[3, 0] += 1
    model.extend(2, text[:50], 0, states[:50])
    model.extend(2, text[:-1], 50, states[50:])
    rows, run = [], Machine.run
    monkeypatch.setattr(Machine, "run", lambda self, some, own: rows.extend(some) or run(self, some, own))
    np.testing.assert_array_equal(model.probabilities(2, text), right)
    assert len(rows) == (102 if fault else 2)
