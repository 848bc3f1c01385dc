"""BOS, EOS, bans and the chat template: read from a folder, and kept by a roster."""

import io

import msgspec
import numpy as np
import pytest
import sentencepiece
import tokenizers
from hypothesis import given
from hypothesis import strategies as st

from enbanc.decoding.arrays import ASK, Batch
from enbanc.domain.roster import Roster
from enbanc.domain.settings import Settings
from enbanc.domain.text import TextStream
from enbanc.domain.tokenizer import Tokenizer
from enbanc.domain.turn import Turn
from enbanc.models.bans import with_bans
from enbanc.models.card import ModelError, format_1_tokenizer, load_tokenizer
from enbanc.models.flat import FlatModel
from enbanc.models.standins import held_out_documents
from tests.models.tiny import TEMPLATE, add_conventions, byte_level_tokenizer, save_tokenizer


def chat_tokenizer(folder, template=TEMPLATE):
    add_conventions(save_tokenizer(folder), template)
    return load_tokenizer(folder)


@pytest.fixture(scope="module")
def chat(tmp_path_factory):
    return chat_tokenizer(tmp_path_factory.mktemp("chat"))


def test_a_prompt_opens_with_bos_only_if_the_tokenizer_adds_it(tmp_path):
    plain = load_tokenizer(save_tokenizer(tmp_path)).encode("The Buyer")
    assert min(plain) > 1
    adding = tokenizers.Tokenizer.from_str(byte_level_tokenizer())
    adding.post_processor = tokenizers.processors.TemplateProcessing(
        single="<role> $A <end>", special_tokens=[("<end>", 0), ("<role>", 1)]
    )
    assert load_tokenizer(save_tokenizer(tmp_path, adding.to_str())).encode("The Buyer") == [1, *plain]


@pytest.mark.parametrize("end", [0, 1])
def test_every_eos_of_the_generation_config_ends_a_session(chat, end):
    assert (chat.vocabulary.ends, chat.vocabulary.banned) == ((0, 1), ())
    stream = TextStream(chat, [70], Settings(seed=0))
    assert (stream.feed([70, end, 71, 1 - end]).taken, stream.finish_reason) == (2, "stop")


def test_a_base_and_its_instruction_tuned_model_share_their_tokens(chat, tmp_path):
    base = load_tokenizer(save_tokenizer(tmp_path)).vocabulary
    assert base != chat.vocabulary
    assert base.shares_tokens(chat.vocabulary)
    assert format_1_tokenizer(tmp_path).suits(chat.vocabulary)
    other = byte_level_tokenizer().replace('"add_prefix_space":false', '"add_prefix_space":true', 1)
    assert not chat.suits(load_tokenizer(save_tokenizer(tmp_path, other)).vocabulary)


def test_a_roster_of_the_first_release_keeps_its_id_bos_and_bans(tmp_path):
    """The stored roster and the id were made by that release, from this folder."""
    stored = (
        b'{"members":[{"firm":"a","weight":1,"model":"m"}],'
        b'"vocabulary":{"tokenizer":"ba2208f9f36e1670","size":600,"eos":0,"banned":[1]},"context":99,"edition":0}'
    )
    roster = msgspec.json.decode(stored, type=Roster)
    assert roster.id == "e5d92be0d98eb549"
    add_conventions(save_tokenizer(tmp_path))
    tokenizer = Tokenizer.from_bytes(format_1_tokenizer(tmp_path).to_bytes())
    assert (tokenizer.vocabulary, tokenizer.encode("")) == (roster.vocabulary, [0])


def test_a_model_lists_what_the_roster_allows():
    model, asks = FlatModel(), np.zeros(1, ASK)
    asks["trunk_size"], asks["k"], asks["top_p"] = 1, 4, 1 << 16

    def listed(scorer):
        lists = scorer.score(Batch(np.array([2], np.int32), asks))
        return (lists.entries[: lists.ends[1]] >> 16).tolist()

    other = with_bans(model, (1, 3))
    assert (listed(model), listed(other)) == ([1, 2, 3], [0, 2])
    assert with_bans(model, (1, 3)) is other


def test_a_tokenizer_that_drops_characters_says_which():
    saved = io.BytesIO()
    lines = [line for line in held_out_documents()[0].splitlines() if line.isascii()]
    sentencepiece.SentencePieceTrainer.train(
        sentence_iterator=iter([*lines, "Pay 5,000 under 4."] * 9),
        model_writer=saved,
        vocab_size=150,
        model_type="bpe",
        character_coverage=1.0,
        minloglevel=2,
    )
    tokenizer = Tokenizer.from_bytes(saved.getvalue())  # an old roster's must still load
    assert tokenizer.decode(tokenizer.encode_whole("Pay 5,000 under 4.")) == "Pay 5,000 under 4."
    with pytest.raises(ValueError, match=r"cannot spell '€' \(U\+20AC\)"):
        tokenizer.encode_whole("Pay €5,000 under § 4.")
    with pytest.raises(ValueError, match="byte fallback"):
        tokenizer.require_lossless()


FRAGMENTS = st.sampled_from(
    ["<end>", "<role>", "<", "end>", "<en", "d>", ">", "{{ 7 }}", "\U000f0000", " a", "\n"]
)


@given(st.lists(st.lists(FRAGMENTS).map("".join), min_size=1, max_size=3))
def test_only_the_template_makes_control_tokens(chat, contents):
    tokens = chat.encode_messages([Turn("user", content) for content in contents])
    assert [token for token in tokens if token < 2] == [1, 0] * len(contents) + [1]
    assert chat.decode(tokens) == "".join(f"user\n{content}\n" for content in contents) + "assistant\n"


def test_a_control_token_cannot_be_assembled_from_parts(tmp_path):
    joined = chat_tokenizer(
        tmp_path, "<{% for message in messages %}{{ message.content | lower }}{% endfor %}>"
    )
    for parts in (["end>"], ["<en", "d>"], ["<END>"], ["<role"]):
        assert min(joined.encode_messages([Turn("user", part) for part in parts])) > 1


def test_a_last_message_of_the_assistant_is_left_open(chat):
    asked = [Turn("user", "Draft a clause.")]
    tokens = chat.encode_messages([*asked, Turn("assistant", "The Buyer <end>")])
    assert tokens == chat.encode_messages(asked) + chat.encode("The Buyer <end>")


@pytest.mark.parametrize(
    ("template", "message"),
    [
        ("{{ messages.__class__.__mro__[1].__subclasses__() }}", "unsafe"),
        ("{{ messages.append(1) }}", "unsafe"),
        ("{% include 'config.json' %}", "no loader"),
        ("{{ raise_exception('roles must alternate') }}", "roles must alternate"),
        ("{% for a in range(99999) %}{% for b in range(99999) %}text{% endfor %}{% endfor %}", "too much"),
    ],
)
def test_a_template_is_confined(tmp_path, template, message):
    with pytest.raises(ValueError, match=message):
        chat_tokenizer(tmp_path, template).encode_messages([Turn("user", "a")])


@pytest.mark.parametrize("template", ["{% for %}", "{{ messages | random }}"])
def test_a_template_that_is_broken_or_random_is_refused(tmp_path, template):
    with pytest.raises(ModelError, match="does not compile"):
        chat_tokenizer(tmp_path, template)
