import json

import numpy as np
import pytest

from enbanc.models.card import ModelError, load_tokenizer
from enbanc.models.firms import load_model
from tests.models.tiny import TEXT, add_conventions, assert_close, save_adapter, save_tiny

torch = pytest.importorskip("torch")
pytest.importorskip("peft")
pytestmark = pytest.mark.heavy


def edit(folder, **changes):
    config = folder / "adapter_config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | changes))


@pytest.mark.parametrize(
    ("architecture", "options"),
    [
        ("llama", {"use_rslora": True, "modules_to_save": ["lm_head"]}),
        ("llama", {"target_modules": ["embed_tokens", "q_proj"]}),
        ("gpt2", {"fan_in_fan_out": True}),
    ],
)
def test_an_adapter_gives_the_probabilities_of_peft(tmp_path, architecture, options):
    network = save_adapter(tmp_path, architecture, **options)
    expected = network(torch.tensor(TEXT[None]).long()).logits[0, -1, :600].softmax(-1).numpy()
    adapted, base = load_model(tmp_path / "adapter"), load_model(tmp_path / "base")
    assert_close(adapted, TEXT, expected)
    assert not np.allclose(base.probabilities(0, TEXT), expected, rtol=0.1)
    assert adapted.fingerprint != base.fingerprint


@pytest.mark.parametrize("start", ["pissa", "olora"])
def test_an_adapter_can_replace_or_edit_weights_of_its_base(tmp_path, start):
    network = save_adapter(tmp_path, init_lora_weights=start)
    expected = network(torch.tensor(TEXT[None]).long()).logits[0, -1, :600].softmax(-1).numpy()
    np.testing.assert_allclose(load_model(tmp_path / "adapter").probabilities(0, TEXT), expected, rtol=0.05)


def test_an_adapter_has_its_bases_tokens_and_its_own_template(tmp_path):
    save_adapter(tmp_path)
    (tmp_path / "adapter" / "tokenizer.json").write_text("{}")
    assert load_tokenizer(tmp_path / "adapter").vocabulary == load_tokenizer(tmp_path / "base").vocabulary
    add_conventions(tmp_path / "adapter")
    vocabulary = load_tokenizer(tmp_path / "adapter").vocabulary
    assert vocabulary.chat
    assert vocabulary.shares_tokens(load_tokenizer(tmp_path / "base").vocabulary)


def test_a_base_that_is_absent_or_wrong_is_named(tmp_path):
    save_adapter(tmp_path)
    adapter = tmp_path / "adapter"
    edit(adapter, base_model_name_or_path="/home/trainer/base")
    with pytest.raises(ModelError, match="adapts /home/trainer/base, which is not on this machine"):
        load_model(adapter)
    save_tiny(adapter / "base", num_hidden_layers=1)
    with pytest.raises(ModelError, match="the right base"):
        load_model(adapter)


def test_missing_adapter_weights_are_not_made_up(tmp_path):
    save_adapter(tmp_path, target_modules=["q_proj"])
    edit(tmp_path / "adapter", target_modules=["q_proj", "v_proj"])
    with pytest.raises(ModelError, match=r"do not both have .*v_proj"):
        load_model(tmp_path / "adapter")


def test_pickled_adapters_and_other_kinds_are_refused(tmp_path):
    save_adapter(tmp_path)
    adapter = tmp_path / "adapter"
    (adapter / "adapter_model.safetensors").rename(adapter / "adapter_model.bin")
    with pytest.raises(ModelError, match="can run code"):
        load_model(adapter)
    edit(adapter, peft_type="PREFIX_TUNING")
    with pytest.raises(ModelError, match="only LoRA"):
        load_model(adapter)


@pytest.mark.parametrize("start", ["lora_ga", "pissa_niter_4", "loftq", "corda", "astra", "next_years"])
def test_a_start_that_is_not_known_to_load_exactly_is_refused(tmp_path, start):
    save_adapter(tmp_path)
    edit(tmp_path / "adapter", init_lora_weights=start)
    with pytest.raises(ModelError, match=f"init_lora_weights {start}, .* save it as a plain LoRA"):
        load_model(tmp_path / "adapter")


def test_a_variant_that_is_not_known_to_load_exactly_is_refused(tmp_path):
    save_adapter(tmp_path, use_dora=True)
    with pytest.raises(ModelError, match=r"use_dora, .* merge it"):
        load_model(tmp_path / "adapter")


@pytest.mark.filterwarnings("ignore:.*(eva|EVA)")
@pytest.mark.parametrize(
    "options",
    [
        *({"init_lora_weights": start} for start in (True, "gaussian", "eva", "orthogonal", "mica", "nora")),
        *({"init_lora_weights": True, f"{name}_config": {}} for name in ("velora", "monteclora", "kasa")),
    ],
    ids=str,
)
def test_every_other_start_and_variant_is_served_as_it_was_tuned(tmp_path, options):
    network = save_adapter(tmp_path, r=4, **options)
    for name, factor in network.named_parameters():
        if "lora_" in name:
            factor += 0.02 * torch.randn_like(factor)
    network.save_pretrained(tmp_path / "adapter", save_embedding_layers=False)
    expected = network(torch.tensor(TEXT[None]).long()).logits[0, -1, :600].softmax(-1).numpy()
    np.testing.assert_allclose(
        (model := load_model(tmp_path / "adapter")).probabilities(0, TEXT), expected, rtol=0.02
    )
    assert bool(model.unportable) == ("kasa_config" in options)
