"""Tokenizers: text to tokens, and the bytes that each token stands for."""

import codecs
import functools
import hashlib
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence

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
        return SentencePiece(blob)

    def to_bytes(self) -> bytes:
        return self._blob

    @abstractmethod
    def _split(self, text: str) -> list[int]:
        """The tokens of `text`, none of them a control token."""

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
        eos = model.eos_id()
        banned = tuple(token for token, piece in enumerate(self.pieces) if not piece and token != eos)
        self.vocabulary = Vocabulary(self.fingerprint, len(self.pieces), eos, banned)

    def _piece(self, token: int) -> bytes:
        if self._model.is_control(token) or self._model.is_unknown(token):
            return b""
        name: str = self._model.id_to_piece(token)
        if self._model.is_byte(token):
            return bytes.fromhex(name.removeprefix("<0x").removesuffix(">"))
        return name.replace("\u2581", " ").encode()

    def _split(self, text: str) -> list[int]:
        tokens: list[int] = self._model.encode(text)
        return tokens
