"""No tensor, file or setting of a folder is passed over in silence."""

import json

import pytest

from enbanc.models.card import ModelError
from enbanc.models.firms import load_model
from tests.models.tiny import save_adapter, save_tiny

torch = pytest.importorskip("torch")
tensors = pytest.importorskip("safetensors.torch")
pytest.importorskip("peft")
pytestmark = pytest.mark.heavy

WEIGHT = "model.layers.0.mlp.up_proj.weight"
ONE = {"extra": torch.ones(1)}


def edit(file, **changes):
    file.write_text(json.dumps(json.loads(file.read_text()) | changes))


def rewrite(file, change):
    held = tensors.load_file(file)
    tensors.save_file(held | change(held), file, {"format": "pt"})


def float8(held):
    scale = held[WEIGHT].abs().max() / 448
    return {WEIGHT: (held[WEIGHT] / scale).to(torch.float8_e4m3fn), f"{WEIGHT}_scale": scale}


@pytest.mark.parametrize(
    ("change", "named"),
    [
        (float8, "up_proj.weight_scale, which"),
        (lambda held: {WEIGHT: (held[WEIGHT] * 100).to(torch.int8)}, "up_proj.weight is I8"),
        (lambda _: {WEIGHT.replace("weight", "bias"): torch.ones(100)}, "up_proj.bias, which"),
        (lambda held: {WEIGHT: held[WEIGHT][:50]}, r"up_proj.weight .* shape \[50, 72\]"),
    ],
)
def test_a_tensor_that_would_be_dropped_or_misread_is_named(tmp_path, change, named):
    save_tiny(tmp_path)
    rewrite(tmp_path / "model.safetensors", change)
    with pytest.raises(ModelError, match=named):
        load_model(tmp_path)


@pytest.mark.parametrize(
    ("changes", "named"),
    [
        ({"quantization_config": {"quant_method": "our-own"}}, "quantized .*our-own"),
        ({"num_hidden_layers": 1}, r"holds model\.layers\.1\."),
        ({"auto_map": {"AutoModelForCausalLM": "ours.OwnLlama"}}, "ours.OwnLlama"),
    ],
)
def test_a_setting_that_would_be_skipped_is_named(tmp_path, changes, named):
    save_tiny(tmp_path)
    edit(tmp_path / "config.json", **changes)
    with pytest.raises(ModelError, match=named):
        load_model(tmp_path)


@pytest.mark.parametrize("name", ["hf_quant_config.json", "adapter_model.safetensors", "scales.safetensors"])
def test_a_file_that_would_not_be_read_is_named(tmp_path, name):
    save_tiny(tmp_path)
    tensors.save_file(ONE, tmp_path / name)
    with pytest.raises(ModelError, match=name):
        load_model(tmp_path)


def test_shards_a_second_copy_a_macs_files_and_old_buffers_change_nothing(tmp_path):
    network = save_tiny(tmp_path / "one")
    save_tiny(folder := tmp_path / "shards")
    (folder / "model.safetensors").rename(folder / "consolidated.safetensors")
    network.save_pretrained(folder, max_shard_size="200KB")
    buffer = {"model.layers.0.self_attn.rotary_emb.inv_freq": torch.ones(6)}
    rewrite(min(folder.glob("model-*")), lambda _: buffer)
    for file in list(folder.iterdir()):  # As a Mac copies it to a stick or into an archive.
        file.with_name(f"._{file.name}").write_bytes(b"\0\5\26\7")
    assert load_model(folder).fingerprint == load_model(tmp_path / "one").fingerprint


def test_an_output_layer_of_its_own_is_not_lost_to_tying(tmp_path):
    save_tiny(tmp_path)
    untied = load_model(tmp_path).fingerprint
    edit(tmp_path / "config.json", tie_word_embeddings=True)
    assert load_model(tmp_path).fingerprint == untied


def with_config(adapter, **changes):
    (adapter / "config.json").write_bytes((adapter.parent / "base" / "config.json").read_bytes())
    edit(adapter / "config.json", **changes)


@pytest.mark.parametrize(
    ("spoil", "named"),
    [
        (lambda adapter: rewrite(adapter / "adapter_model.safetensors", lambda _: ONE), "both have extra"),
        (lambda adapter: tensors.save_file(ONE, adapter / "head.safetensors"), "head.safetensors"),
        (lambda adapter: edit(adapter / "adapter_config.json", use_newer_lora=True), "use_newer_lora"),
        (lambda adapter: edit(adapter / "adapter_config.json", alora_invocation_tokens=[5]), "alora"),
        (lambda adapter: with_config(adapter, rms_norm_eps=0.1), "rms_norm_eps is 0.1"),
    ],
)
def test_a_part_of_an_adapter_that_would_be_skipped_is_named(tmp_path, spoil, named):
    save_adapter(tmp_path)
    spoil(tmp_path / "adapter")
    with pytest.raises(ModelError, match=named):
        load_model(tmp_path / "adapter")


def test_what_trainers_leave_beside_an_adapter_changes_nothing(tmp_path):
    network = save_adapter(tmp_path, target_modules=["embed_tokens", "q_proj"])
    plain = load_model(adapter := tmp_path / "adapter").fingerprint
    network.save_pretrained(adapter, save_embedding_layers=True)
    edit(adapter / "adapter_config.json", use_newer_lora=False)
    with_config(adapter, use_cache=False, pad_token_id=1, dtype="bfloat16")
    assert load_model(adapter).fingerprint == plain


def test_settings_that_are_not_applied_are_listed(tmp_path):
    from enbanc.models.hf.contents import settings_not_in_force

    save_tiny(tmp_path)
    assert settings_not_in_force(tmp_path) == []
    edit(tmp_path / "config.json", own_scale=2, rope_theta=1e4)
    edit(tmp_path / "generation_config.json", repetition_penalty=1.1)
    assert settings_not_in_force(tmp_path) == ["own_scale", "repetition_penalty"]
