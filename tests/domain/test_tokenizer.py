import pytest
import sentencepiece
from hypothesis import given
from hypothesis import strategies as st

from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.standins import standin_tokenizer

TOKENIZER = standin_tokenizer()
MAKERS = sentencepiece.SentencePieceProcessor(model_proto=TOKENIZER.to_bytes())


def test_the_vocabulary_is_32000_pieces_with_unk_and_bos_banned():
    vocabulary = TOKENIZER.vocabulary
    assert (vocabulary.size, vocabulary.eos, vocabulary.banned, TOKENIZER.opening) == (32000, 2, (0, 1), [1])


@given(st.text(st.characters(codec="utf-8", exclude_characters="\u2581")))
def test_text_round_trips(text):
    assert TOKENIZER.decode(TOKENIZER.encode(text)) == text


def test_a_users_text_never_becomes_a_control_token():
    bos, *rest = TOKENIZER.encode("<s></s><unk> \x00\x01\x02 <0x41>")
    assert bos == 1
    assert min(rest) > 2


@given(st.lists(st.integers(3, 258) | st.integers(259, 31999)))
def test_any_tokens_decode_as_the_makers_library_does(tokens):
    sequence = TOKENIZER.encode("The") + tokens
    assert TOKENIZER.decode(sequence) == MAKERS.decode(sequence)


def test_a_lone_surrogate_is_refused_by_position():
    with pytest.raises(ValueError, match="surrogate at character 2"):
        TOKENIZER.encode("ab\ud800")


def test_bytes_keep_the_fingerprint():
    assert Tokenizer.from_bytes(TOKENIZER.to_bytes()).vocabulary == TOKENIZER.vocabulary


@pytest.mark.parametrize("blob", [b"", b"not a model", TOKENIZER.to_bytes()[:1000]], ids=len)
def test_other_bytes_are_refused(blob):
    with pytest.raises(ValueError, match="not a"):
        Tokenizer.from_bytes(blob)


@pytest.mark.parametrize("separator", "\x1c\x1d\x1e\x1f")
def test_a_separator_that_the_tokens_drop_is_refused(separator):
    tokenizer = standin_tokenizer()
    with pytest.raises(ValueError, match=f"U\\+{ord(separator):04X}"):
        tokenizer.require_spelled(f"10{separator}000", tokenizer.encode("10000"))
