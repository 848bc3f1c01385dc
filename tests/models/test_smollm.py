"""Against Transformers, with SmolLM2-135M-Instruct (by Hugging Face, Apache-2.0) from the model hub."""

import itertools
from pathlib import Path

import huggingface_hub
import msgspec
import pytest
import tokenizers

from enbanc import reference
from enbanc.domain.roster import Member, Roster
from enbanc.domain.settings import Settings
from enbanc.domain.turn import Turn
from enbanc.models.card import load_tokenizer
from enbanc.models.firms import load_model
from enbanc.models.probe import probe
from tests.models.tiny import save_tokenizer

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")
pytestmark = pytest.mark.heavy

OPENINGS = ["The Licensee shall", "This Agreement is governed by", "1. Definitions.", "Either party may"]
CONVERSATIONS = [
    [Turn("user", "Draft a mutual confidentiality clause under New York law")],
    [Turn("system", "Be brief."), Turn("user", " § 4.2 “Énergie” <b>株式会社</b> 🙂\n")],
    [Turn("user", "Draft."), Turn("assistant", "The Buyer pays."), Turn("user", "Shorter.")],
]


@pytest.fixture(scope="module")
def folder():
    files = ["*.json", "*.safetensors"]
    return Path(
        huggingface_hub.snapshot_download("HuggingFaceTB/SmolLM2-135M-Instruct", allow_patterns=files)
    )


@pytest.fixture(scope="module")
def model(folder):
    return load_model(folder)


def test_rosters_of_the_first_release_still_know_the_model(model):
    """That release printed both digests. They cover the bits of its scores."""
    assert (model.formers[-1].fingerprint, probe(model.formers[-1])) == (
        "9d6d7241a168f4dd",
        "5bc4935c6e3033fe0a994d0843455812",
    )


def test_greedy_text_is_that_of_transformers(folder, model):
    ours, theirs = load_tokenizer(folder), transformers.AutoTokenizer.from_pretrained(folder)
    network = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    roster = Roster((Member("firm", 1, model.fingerprint),), ours.vocabulary, model.context)
    prompts = [ours.encode(opening) for opening in OPENINGS]
    assert prompts == theirs(OPENINGS).input_ids
    for prompt in [*prompts, ours.encode_messages(CONVERSATIONS[0])]:
        expected = network.generate(torch.tensor([prompt]), max_new_tokens=16, do_sample=False)[0].tolist()
        written = reference.generate(
            [model], roster, ours, prompt, Settings(seed=0, max_tokens=16, temperature=0)
        )
        assert prompt + written.tokens == expected


def assert_same_tokens(folder):
    ours, theirs = load_tokenizer(folder), transformers.PreTrainedTokenizerFast.from_pretrained(folder)
    for messages in CONVERSATIONS:
        expected = theirs.apply_chat_template(msgspec.to_builtins(messages), add_generation_prompt=True)
        assert ours.encode_messages(messages) == expected["input_ids"]


def test_messages_give_the_tokens_of_apply_chat_template(folder):
    assert_same_tokens(folder)


@pytest.mark.parametrize(("scheme", "strip"), list(itertools.product(["first", "always"], [False, True])))
def test_so_do_tokenizers_that_add_or_strip_spaces_around_control_tokens(tmp_path, scheme, strip):
    names = ["<s>", "</s>", *(f"<0x{byte:02X}>" for byte in range(256)), "▁"]
    vocabulary = {name: token for token, name in enumerate(names)}
    made = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, [], byte_fallback=True))
    made.pre_tokenizer = tokenizers.pre_tokenizers.Metaspace(prepend_scheme=scheme, split=False)
    made.add_special_tokens(
        [tokenizers.AddedToken(name, rstrip=strip, normalized=False) for name in names[:2]]
    )
    save_tokenizer(tmp_path, made.to_str())
    (tmp_path / "tokenizer_config.json").write_text('{"bos_token": "<s>", "eos_token": "</s>"}')
    (tmp_path / "chat_template.jinja").write_text(
        "{{ bos_token }}{% for message in messages %}\n  {% generation %}[{{ message.role | upper }}] "
        "{{ message.content | trim }}{% endgeneration %}{{ eos_token }} {% endfor %}"
    )
    assert_same_tokens(tmp_path)
