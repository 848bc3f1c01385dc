"""Tokenizers: text to tokens, and the bytes that each token stands for."""

import codecs
import functools
import hashlib
import re
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec
import sentencepiece

from enbanc.domain.roster import Vocabulary


def _replace_one_byte(error: UnicodeError) -> tuple[str, int]:
    assert isinstance(error, UnicodeDecodeError)
    return "\ufffd", error.start + 1


INVALID_BYTES = "enbanc.replace"
"""The codec error handler that shows each invalid byte as one U+FFFD, as SentencePiece does."""
codecs.register_error(INVALID_BYTES, _replace_one_byte)


class Tokenizer(ABC):
    """A vocabulary and the way to split text into it. Safe to share between threads."""

    bos: int
    vocabulary: Vocabulary
    pieces: Sequence[bytes]
    """The bytes of each token. A control token has none."""
    leading_space: bool
    """Whether encoding puts a space before the text, which decoding must take away."""

    def __init__(self, blob: bytes) -> None:
        self._blob = blob
        self.fingerprint = hashlib.sha256(blob).hexdigest()[:16]

    @staticmethod
    @functools.lru_cache(maxsize=4)
    def from_bytes(blob: bytes) -> "Tokenizer":
        """The inverse of `to_bytes`. Raises ValueError if `blob` is no tokenizer."""
        return TokenizersJson(blob) if blob.startswith(b"{") else SentencePiece(blob)

    def to_bytes(self) -> bytes:
        return self._blob

    @abstractmethod
    def _split(self, text: str) -> list[int]:
        """The tokens of `text`, none of them a control token."""

    def _vocabulary(self, eos: int) -> Vocabulary:
        banned = tuple(token for token, piece in enumerate(self.pieces) if not piece and token != eos)
        return Vocabulary(self.fingerprint, len(self.pieces), eos, banned)

    def encode(self, text: str) -> list[int]:
        """The tokens of a prompt, BOS first. Raises ValueError if `text` has a lone surrogate."""
        try:
            text.encode()
        except UnicodeEncodeError as error:
            raise ValueError(f"the text has a lone surrogate at character {error.start}") from None
        return [self.bos, *self._split(text)]

    def decode(self, tokens: Iterable[int]) -> str:
        """The text of a whole sequence, from the start of its prompt."""
        text = b"".join([self.pieces[token] for token in tokens]).decode(errors=INVALID_BYTES)
        return text.removeprefix(" ") if self.leading_space else text


class SentencePiece(Tokenizer):
    """A SentencePiece model with byte fallback. Its bytes are the model file's."""

    leading_space = True

    def __init__(self, blob: bytes) -> None:
        super().__init__(blob)
        self._model = model = sentencepiece.SentencePieceProcessor()
        try:
            model.load_from_serialized_proto(blob)
        except RuntimeError:
            raise ValueError("this is not a SentencePiece model") from None
        self.bos = model.bos_id()
        self.pieces = [self._piece(token) for token in range(model.vocab_size())]
        self.vocabulary = self._vocabulary(model.eos_id())

    def _piece(self, token: int) -> bytes:
        if self._model.is_control(token) or self._model.is_unknown(token):
            return b""
        return _fallback_piece(self._model.id_to_piece(token))

    def _split(self, text: str) -> list[int]:
        tokens: list[int] = self._model.encode(text)
        return tokens


class _Packed(msgspec.Struct):
    bos: int
    eos: int
    tokenizer: dict[str, Any]


class TokenizersJson(Tokenizer):
    """A Hugging Face tokenizer.json, byte-level or with byte fallback. Its bytes come from `pack`."""

    _SAMPLE = "Clause 4.2: the “Buyer” pays €5.\n\n株式会社 🙂"

    def __init__(self, blob: bytes) -> None:
        super().__init__(blob)
        try:
            packed = msgspec.json.decode(blob, type=_Packed)
        except RecursionError:
            raise ValueError("it is nested too deeply") from None
        self._model = model = _parse(msgspec.json.encode(packed.tokenizer))
        model.encode_special_tokens = True
        names = {token: name for name, token in model.get_vocab().items()}
        byte_level = b'"ByteLevel"' in msgspec.json.encode(packed.tokenizer.get("decoder"))
        spell = _byte_level_piece if byte_level else _fallback_piece
        pieces = {token: spell(name) for token, name in names.items()}
        for token, added in model.get_added_tokens_decoder().items():
            pieces[token] = b"" if added.special else added.content.replace("\u2581", " ").encode()
        if packed.bos not in names or packed.eos not in names:
            raise ValueError(f"it has no token {packed.bos} or {packed.eos}, which are to be BOS and EOS")
        if max(names) >= 2 * len(names):
            raise ValueError(f"its {len(names)} tokens have ids of up to {max(names)}")
        pieces[packed.bos] = pieces[packed.eos] = b""
        self.bos = packed.bos
        self.pieces = [pieces.get(token, b"") for token in range(max(names) + 1)]
        self.vocabulary = self._vocabulary(packed.eos)
        try:
            sample = self.encode(self._SAMPLE)
        except Exception as error:  # the library raises nothing narrower
            raise ValueError(f"it cannot encode ordinary text: {error}") from None
        self.leading_space = b"".join(self.pieces[token] for token in sample).startswith(b" ")
        if self.decode(sample) != self._SAMPLE:
            raise ValueError("its tokens do not spell the text that they encode")

    @staticmethod
    def pack(tokenizer_json: bytes, bos: int, eos: int) -> bytes:
        """Keep only what decides the tokens, so that the same tokenizer saved twice has one fingerprint."""
        content = msgspec.json.decode(_parse(tokenizer_json).to_str())
        content.update(padding=None, truncation=None, post_processor=None)
        return msgspec.json.encode(_Packed(bos, eos, content), order="sorted")

    def _split(self, text: str) -> list[int]:
        # Only the batch call lets other threads run meanwhile.
        [encoding] = self._model.encode_batch_fast([text], add_special_tokens=False)
        return [token for token in encoding.ids if self.pieces[token]]


def _parse(tokenizer_json: bytes) -> Any:
    try:
        import tokenizers
    except ModuleNotFoundError:
        raise ValueError("a Hugging Face tokenizer needs the package `tokenizers`: install it") from None
    return tokenizers.Tokenizer.from_buffer(tokenizer_json)


# A byte-level vocabulary writes a printable Latin-1 byte as itself, and the others as U+0100 and on.
_UNPRINTABLE = [*range(33), *range(127, 161), 173]
_TO_LATIN_1 = dict(enumerate(_UNPRINTABLE, 256))
_BYTE_PIECE = re.compile("<0x([0-9A-F]{2})>")


def _byte_level_piece(name: str) -> bytes:
    return name.translate(_TO_LATIN_1).encode("latin-1", errors="ignore")


def _fallback_piece(name: str) -> bytes:
    if byte := _BYTE_PIECE.fullmatch(name):
        return bytes.fromhex(byte[1])
    return name.replace("\u2581", " ").encode()
