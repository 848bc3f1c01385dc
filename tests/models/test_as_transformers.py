"""A folder means what it means to Transformers, or is refused by name."""

import datetime
import json
import shutil

import pytest
import tokenizers

from enbanc.domain.turn import Turn
from enbanc.models.card import ModelError, load_tokenizer
from enbanc.models.check import check
from enbanc.models.firms import load_model
from enbanc.models.hf import maths
from tests.models.tiny import (
    TEMPLATE,
    TEXT,
    THINKING,
    add_conventions,
    assert_close,
    byte_level_tokenizer,
    save_adapter,
    save_tiny,
    save_tokenizer,
)

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")
pytestmark = pytest.mark.heavy

TURN = {"content": "<turn>", "special": True, "lstrip": False, "rstrip": True, "normalized": False}
ASKED = [Turn("system", "Be brief."), Turn("user", "Draft a clause.")]


def write(folder, name, content):
    (folder / name).write_text(json.dumps(content))


def as_transformers(folder, messages):
    goes_on = messages[-1].role == "assistant"
    return transformers.TokenizersBackend.from_pretrained(folder).apply_chat_template(
        [{"role": each.role, "content": each.content} for each in messages],
        add_generation_prompt=not goes_on,
        continue_final_message=goes_on,
    )["input_ids"]


def test_whole_weights_beside_an_adapter_are_its_base(tmp_path):
    save_adapter(tmp_path)
    save_tiny(both := tmp_path / "adapter", seed=1)
    network = transformers.AutoModelForCausalLM.from_pretrained(both).requires_grad_(False)
    expected = network(torch.tensor(TEXT[None]).long()).logits[0, -1, :600].softmax(-1).numpy()
    assert_close(load_model(both), TEXT, expected)
    (both / "model.safetensors").rename(both / "pytorch_model.bin")
    with pytest.raises(ModelError, match="can run code"):
        load_model(both)


@pytest.mark.parametrize(
    ("config", "other_files"),
    [
        ({"added_tokens_decoder": {"600": TURN}, "turn_token": "<turn>"}, {}),
        ({"turn_token": "<turn>"}, {}),
        ({"extra_special_tokens": {"turn_token": "<turn>"}}, {}),
        ({"additional_special_tokens": ["<turn>"]}, {}),
        ({}, {"special_tokens_map.json": {"bos_token": TURN}}),
        ({"bos_token": "<turn>"}, {"added_tokens.json": {"<turn>": 600}}),
    ],
)
def test_a_special_token_counts_wherever_it_is_declared(tmp_path, config, other_files):
    save_tiny(tmp_path)
    before = load_model(tmp_path).fingerprint
    template = "{{ bos_token }}{{ turn_token }} " + TEMPLATE.replace("<role>", "<turn> ")
    write(tmp_path, "tokenizer_config.json", {"chat_template": template, "eos_token": "<end>", **config})
    for name, content in other_files.items():
        write(tmp_path, name, content)
    tokenizer = load_tokenizer(tmp_path)
    assert 600 in (tokens := tokenizer.encode_messages(ASKED))
    assert tokens == as_transformers(tmp_path, ASKED)
    assert 600 in tokenizer.vocabulary.banned
    assert 600 not in tokenizer.encode_whole("<turn>")
    assert load_model(tmp_path).fingerprint != before


def test_an_adapter_may_add_the_token_that_ends_its_texts(tmp_path):
    network, adapter = save_adapter(tmp_path), tmp_path / "adapter"
    saved = transformers.TokenizersBackend.from_pretrained(tmp_path / "base")
    saved.add_special_tokens({"eos_token": "<stop>"})
    saved.chat_template = TEMPLATE
    saved.save_pretrained(adapter)
    write(adapter, "generation_config.json", {"eos_token_id": 600})
    tokenizer = load_tokenizer(adapter)
    assert tokenizer.vocabulary.ends == (0, 600)
    assert tokenizer.encode_messages(ASKED) == as_transformers(adapter, ASKED)
    expected = network(torch.tensor(TEXT[None]).long()).logits[0, -1, :601].softmax(-1).numpy()
    assert_close(load_model(adapter), TEXT, expected)


def test_declaring_what_the_file_has_changes_no_fingerprint(tmp_path):
    save_adapter(tmp_path)
    base, adapter = tmp_path / "base", tmp_path / "adapter"
    before = load_tokenizer(adapter).fingerprint
    saved = transformers.TokenizersBackend.from_pretrained(base, eos_token="<end>", pad_token="!")
    saved.save_pretrained(adapter)
    added = json.loads(byte_level_tokenizer())["added_tokens"]
    write(base, "tokenizer_config.json", {"added_tokens_decoder": {each["id"]: each for each in added}})
    assert load_tokenizer(adapter).fingerprint == before


def test_a_token_declared_in_the_place_of_another_is_refused(tmp_path):
    write(save_tokenizer(tmp_path), "tokenizer_config.json", {"added_tokens_decoder": {"1": TURN}})
    with pytest.raises(ModelError, match="declares '<turn>' as token 1"):
        load_tokenizer(tmp_path)


@pytest.mark.parametrize("template", [THINKING, THINKING.replace("content }}", "content | trim }}")])
@pytest.mark.parametrize("begun", ["The Buyer", " Fees.\n", ""])
def test_the_assistant_goes_on_as_in_transformers(tmp_path, template, begun):
    extended = tokenizers.Tokenizer.from_str(byte_level_tokenizer())
    extended.add_tokens(["<think>", "</think>"])
    add_conventions(save_tokenizer(tmp_path, extended.to_str()), template)
    earlier = [*ASKED, Turn("assistant", "<think>Fees?</think>No fees."), Turn("user", "Again.")]
    for messages in earlier, [*earlier, Turn("assistant", begun)]:
        assert load_tokenizer(tmp_path).encode_messages(messages) == as_transformers(tmp_path, messages)


def test_a_template_that_drops_the_assistants_words_is_refused(tmp_path):
    add_conventions(save_tokenizer(tmp_path), "{{ messages[0].content }}")
    with pytest.raises(ValueError, match="drops words of the assistant's last message"):
        load_tokenizer(tmp_path).encode_messages([*ASKED, Turn("assistant", "The")])


def test_a_template_is_told_the_date(tmp_path):
    add_conventions(save_tokenizer(tmp_path), "{{ strftime_now('%d %B %Y') }}")
    tokenizer = load_tokenizer(tmp_path)
    assert (
        tokenizer.decode(tokenizer.encode_messages(ASKED, datetime.date(2024, 2, 29))) == "29 February 2024"
    )


@pytest.mark.parametrize(
    ("architecture", "changes"),
    [
        ("llama", {"is_causal": False}),
        ("gemma", {"use_bidirectional_attention": True}),
        ("gemma3_text", {"use_bidirectional_attention": True}),
    ],
)
def test_a_bidirectional_model_is_refused(tmp_path, architecture, changes):
    save_tiny(tmp_path, architecture, **changes)
    with pytest.raises(ModelError, match="bidirectional attention"):
        load_model(tmp_path)


def test_the_check_fails_a_model_that_is_repeatable_and_wrong(tmp_path, monkeypatch):
    from enbanc.models.hf import operations

    def verdict():
        return next(finding for finding in check(tmp_path / "copy") if "Transformers" in finding.name)

    save_adapter(tmp_path)
    shutil.copytree(tmp_path / "adapter", tmp_path / "copy")
    assert verdict().passed
    monkeypatch.setitem(operations._FUNCTIONS, "sigmoid", maths.TANH)
    assert "total variation" in verdict().detail
