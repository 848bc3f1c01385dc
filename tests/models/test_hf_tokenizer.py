import json

import pytest
import tokenizers
from hypothesis import given
from hypothesis import strategies as st

from enbanc.domain.hub_tokenizer import pack
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.card import ModelError, load_tokenizer
from tests.models.tiny import byte_level_tokenizer


def byte_fallback_tokenizer():
    names = ["<end>", "<role>", *(f"<0x{byte:02X}>" for byte in range(256)), "▁", "a", "▁a"]
    vocabulary = {name: token for token, name in enumerate(names)}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, [("▁", "a")], byte_fallback=True))
    steps = [tokenizers.normalizers.Prepend("▁"), tokenizers.normalizers.Replace(" ", "▁")]
    tokenizer.normalizer = tokenizers.normalizers.Sequence(steps)
    tokenizer.add_special_tokens(names[:2])
    return tokenizer.to_str()


@pytest.fixture(scope="module", params=[byte_level_tokenizer, byte_fallback_tokenizer])
def tokenizer(request):
    return Tokenizer.from_bytes(pack(request.param().encode(), [0], "", {}))


@given(st.text(st.characters(codec="utf-8", exclude_characters="▁")))
def test_text_round_trips(tokenizer, text):
    assert tokenizer.decode(tokenizer.encode(text)) == text


def test_a_users_text_never_becomes_a_control_token(tokenizer):
    rest = tokenizer.encode("<role>a<end>")
    assert (tokenizer.vocabulary.eos, tokenizer.vocabulary.banned) == (0, (1,))
    assert min(rest) > 1
    assert tokenizer.decode(rest) == "<role>a<end>"


def test_how_the_file_was_saved_does_not_change_the_fingerprint():
    saved = byte_level_tokenizer()
    truncating = tokenizers.Tokenizer.from_str(saved)
    truncating.enable_truncation(5)
    resaved = json.dumps(json.loads(truncating.to_str()), indent=3)
    assert pack(resaved.encode(), [0], "", {}) == pack(saved.encode(), [0], "", {})


@pytest.mark.parametrize(
    ("config", "content", "message"),
    [
        ("{}", byte_fallback_tokenizer, "eos_token_id"),
        ('{"eos_token_id": 9999}', byte_fallback_tokenizer, "no token 9999"),
        ('{"eos_token_id": 0}', lambda: "{}", "tokenizer.json"),
        ('{"eos_token_id": 0}', lambda: byte_fallback_tokenizer().replace("0xE2", "what"), "do not spell"),
    ],
)
def test_a_tokenizer_that_will_not_do_is_refused(tmp_path, config, content, message):
    (tmp_path / "config.json").write_text(config)
    (tmp_path / "tokenizer.json").write_text(content(), encoding="utf-8")
    with pytest.raises(ModelError, match=message):
        load_tokenizer(tmp_path)


def packed(vocabulary, **model):
    model = {"type": "BPE", "vocab": vocabulary, "merges": [], **model}
    return json.dumps({"bos": 0, "eos": 0, "tokenizer": {"model": model}}).encode()


@pytest.mark.parametrize(
    ("blob", "message"),
    [
        (b'{"bos": 0, "eos": 0, "tokenizer": {"a": ' + b"[" * 100_000, "nested too deeply"),
        (packed({"<end>": 0, "§": 1}), "do not spell"),
        (packed({"<end>": 0, "a": 50_000_000}), "ids of up to"),
        (packed({"<end>": 0}, unk_token="absent"), "cannot encode"),
    ],
    ids=["nested", "no piece fits", "sparse", "no unknown token"],
)
def test_an_uploaded_tokenizer_that_is_malformed_is_refused(blob, message):
    with pytest.raises(ValueError, match=message):
        Tokenizer.from_bytes(blob)
