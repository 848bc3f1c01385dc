"""Windows, caps, sinks, experts, stretched positions and nested configs."""

import itertools

import numpy as np
import pytest

from enbanc.models.base import STRETCH, Stretches
from enbanc.models.card import ModelError
from enbanc.models.check import check
from enbanc.models.firms import load_model
from enbanc.models.hf.machine import Machine
from tests.models.families import FAMILIES, SHORT, save_family
from tests.models.tiny import assert_close, require_same_in_random_trees, save_adapter, save_tiny

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.heavy

TEXT = np.random.default_rng(0).integers(2, 600, 300, np.int32)


@pytest.mark.parametrize("family", FAMILIES)
def test_probabilities_are_those_of_transformers_with_the_whole_context(tmp_path, family):
    network = save_family(tmp_path, family)
    wide, distances = (model := load_model(tmp_path)).widened(), []
    for size in (1, 2, 4, 32, 33, 37, 38, 64, 69, SHORT, SHORT + 1, 200, 300, 50):
        logits = network(input_ids=torch.tensor(TEXT[None, :size]).long()).logits
        expected = logits[0, -1, :600].softmax(-1).numpy()
        np.testing.assert_allclose(wide.probabilities(0, TEXT[:size]), expected, rtol=1e-3, atol=1e-9)
        distances.append(np.abs(model.probabilities(0, TEXT[:size]) - expected).sum() / 2)
    assert np.quantile(distances, 0.9) < 0.005  # Rounding the state can tip a choice of experts.
    assert model.context == (16 * SHORT if family in ("gpt_oss", "ministral3") else 1024)


@pytest.mark.parametrize("family", FAMILIES)
def test_random_trees_and_rollbacks_never_change_a_bit(tmp_path, monkeypatch, family):
    save_family(tmp_path, family)
    model = load_model(tmp_path)
    monkeypatch.setenv("ENBANC_THREADS", "1")
    require_same_in_random_trees(model, load_model(tmp_path), [TEXT[:size] for size in (25, SHORT - 6, 250)])


@pytest.mark.parametrize("family", FAMILIES)
def test_a_text_moves_in_16_bits_and_keeps_its_bits(tmp_path, monkeypatch, family):
    """Under LongRoPE the new server reads the original context, and nothing else does it read."""
    save_family(tmp_path, family)
    home, other, rows, run = load_model(tmp_path), load_model(tmp_path), [], Machine.run
    right = home.probabilities(1, TEXT)
    parts = [np.array([(1, 0, *ends)], STRETCH) for ends in itertools.pairwise((0, 41, 130, 299))]
    parcels = [(stretches := Stretches(TEXT, part), home.export(stretches)) for part in parts]
    assert 2 * sum(states.nbytes for _, states in parcels) == 299 * home.widened().state_bytes
    monkeypatch.setattr(Machine, "run", lambda self, some, own: rows.extend(some) or run(self, some, own))
    for parcel in parcels:
        other.absorb(*parcel)
    np.testing.assert_array_equal(other.probabilities(1, TEXT), right)
    assert len(rows) == 2 + SHORT * (family == "phi3")
    rows.clear()
    other.restore(2, TEXT[:41], [parcels[0][1]])  # The start of a long text serves a short one.
    short = other.probabilities(2, TEXT[:42])
    assert len(rows) == 2
    np.testing.assert_array_equal(short, home.probabilities(3, TEXT[:42]))


def test_a_long_text_gains_nothing_from_another_sessions_cache(tmp_path, monkeypatch):
    save_family(tmp_path, "phi3")
    model, rows, run = load_model(tmp_path), [], Machine.run
    parting = np.concatenate([TEXT[: SHORT - 5], TEXT[200:210]])
    right = load_model(tmp_path).probabilities(0, parting), model.probabilities(1, TEXT)
    states = model.save(1, TEXT[:299], 0)
    monkeypatch.setattr(Machine, "run", lambda self, some, own: rows.extend(some) or run(self, some, own))
    model.restore(2, TEXT[:299], [states])
    np.testing.assert_array_equal((model.probabilities(3, parting), model.probabilities(2, TEXT)), right)
    assert len(rows) == len(parting) + SHORT + 2


def test_long_texts_keep_to_the_budget_although_their_start_has_two_states(tmp_path, monkeypatch):
    monkeypatch.setenv("ENBANC_KV_CACHE_MIB", "1")
    save_family(tmp_path, "phi3")
    model = load_model(tmp_path)
    for handle in (handles := range(model.open_tokens // 100)):
        model.read(handle, TEXT[:SHORT])
        model.read(handle, TEXT[:100])
    assert sum(map(len, model._caches.values())) <= model.open_tokens
    assert all(model._caches[handle, True].computed == 100 for handle in handles)


@pytest.mark.parametrize("family", ["gemma2", "gemma3", "phi3", "qwen3_moe", "mixtral", "gpt_oss"])
def test_it_passes_the_worker_check(tmp_path, family):
    save_family(tmp_path, family)
    findings = list(check(tmp_path))
    assert [finding for finding in findings if not finding.passed] == []
    assert {"same as Transformers", "same from a twin's states"} <= {finding.name for finding in findings}


def test_a_model_whose_values_never_fit_float16_keeps_them_in_float32(tmp_path):
    network = save_tiny(tmp_path)
    attention = network.model.layers[0].self_attn
    attention.v_proj.weight *= 2**20
    attention.o_proj.weight /= 2**20
    network.save_pretrained(tmp_path)
    expected = network(torch.tensor(TEXT[None]).long()).logits[0, -1, :600].softmax(-1)
    assert_close(model := load_model(tmp_path), TEXT, expected)
    assert model.state_bytes == model.widened().state_bytes


def test_dynamic_scaling_never_begins_within_the_context(tmp_path):
    rope = {"rope_type": "dynamic", "factor": 2.0, "rope_theta": 1e4}
    network = save_tiny(tmp_path, rope_parameters=rope, max_position_embeddings=300)
    expected = network(torch.tensor(TEXT[None]).long()).logits[0, -1, :600].softmax(-1)
    assert_close(model := load_model(tmp_path), TEXT, expected)
    assert model.context == 300


def test_an_adapter_on_the_attention_of_a_mixture_is_served(tmp_path):
    network = save_adapter(tmp_path, "mixtral", target_modules=["q_proj", "v_proj"])
    expected = network(torch.tensor(TEXT[None, :50]).long()).logits[0, -1, :600].softmax(-1)
    assert_close(load_model(tmp_path / "adapter"), TEXT[:50], expected)


def test_an_adapter_on_the_experts_must_be_merged(tmp_path):
    save_adapter(tmp_path, "mixtral", target_modules=[], target_parameters=["down_proj"], lora_dropout=0)
    with pytest.raises(ModelError, match=r"an adapter on its experts \(merge it"):
        load_model(tmp_path / "adapter")


@pytest.mark.parametrize(
    ("architecture", "changes", "words"),
    [
        ("mamba", {}, "recurrent layers$"),
        ("qwen3_5_text", {"layer_types": ["linear_attention", "full_attention"]}, "recurrent layers$"),
        ("lfm2", {"layer_types": ["conv", "full_attention"]}, "convolutions over neighbouring tokens$"),
        ("llama4_text", {"intermediate_size_mlp": 32}, "its own way to encode positions"),
    ],
)
def test_what_cannot_be_served_is_refused_in_a_firms_words(tmp_path, architecture, changes, words):
    save_tiny(tmp_path, architecture, **changes)
    with pytest.raises(ModelError, match=f"cannot be served: it has {words}"):
        load_model(tmp_path)
