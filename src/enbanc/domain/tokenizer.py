"""Tokenizers: text to tokens, and the bytes that each token stands for.

A tokenizer has two parts. Its *splitter* cuts text into tokens, and all models of a roster must share it.
Its *conventions* (what opens a prompt, what ends a text, the chat template) are the roster's own.
"""

import codecs
import datetime
import functools
import hashlib
import re
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Sequence

import sentencepiece

from enbanc.domain.conversation import ChatFormat
from enbanc.domain.normal_forms import composed
from enbanc.domain.roster import Vocabulary
from enbanc.domain.turn import TemplateKwargs, Turn


def _replace_one_byte(error: UnicodeError) -> tuple[str, int]:
    assert isinstance(error, UnicodeDecodeError)
    return "\ufffd", error.start + 1


INVALID_BYTES = "enbanc.replace"
"""The codec error handler that shows each invalid byte as one U+FFFD, as SentencePiece does."""
codecs.register_error(INVALID_BYTES, _replace_one_byte)

SAMPLE = "Clause 4.2: the “Buyer” pays €5.\n\n株式会社 🙂"
"""A tokenizer is fit for a new roster only if its tokens spell this."""
_BYTE_PIECE = re.compile("<0x([0-9A-F]{2})>")
_SPACING = re.compile(r"[^\S\x1c-\x1f]|\u2581")
"""Python takes the four separators among the control characters for blanks, but they are no spacing."""
_BEFORE_A_SPACE = re.compile(b"([^ ]) ")
Split = Callable[[str], list[int]]
"""Gives what `Tokenizer.split_each` would for one text, perhaps from a cache."""


class Tokenizer(ABC):
    """A vocabulary and the way to split text into it. Safe to share between threads."""

    opening: Sequence[int]
    """The control tokens that precede every text prompt: BOS, or none."""
    vocabulary: Vocabulary
    pieces: Sequence[bytes]
    """The bytes of each token. A control token has none."""
    control_names: tuple[str, ...]
    """How the control tokens are written in a chat template. In a text, that is only text."""
    leading_space: bool
    """Whether encoding puts a space before the text, which decoding must take away."""
    template: str = ""
    """The source of the chat template, if there is one."""
    chat_format: ChatFormat | None = None
    is_bpe = False

    def __init__(self, blob: bytes) -> None:
        self._blob = blob
        self.fingerprint = self.splitter = fingerprint_of(blob)
        self.parts: dict[str, str] = {}
        """A fingerprint for each part of the splitter, if it has parts."""

    @staticmethod
    @functools.lru_cache(maxsize=4)
    def from_bytes(blob: bytes) -> "Tokenizer":
        """The inverse of `to_bytes`. Raises ValueError if `blob` is no tokenizer."""
        if not blob.startswith(b"{"):
            return SentencePiece(blob)
        from enbanc.domain.hub_tokenizer import HubTokenizer

        return HubTokenizer(blob)

    @property
    def plain_pieces(self) -> Sequence[bytes]:
        """As `pieces`, but an ordinary token keeps its bytes even if the conventions make it a control."""
        return self.pieces

    def to_bytes(self) -> bytes:
        return self._blob

    @abstractmethod
    def _split(self, text: str) -> list[int]:
        """The splitter's own ids for `text`."""

    def split_each(self, texts: list[str]) -> list[list[int]]:
        return list(map(self._split, texts))

    def _of_text(self, ids: list[int]) -> list[int]:
        """Those that a text may have."""
        return ids

    @functools.cached_property
    def splits_locally(self) -> bool:
        """Whether a text's tokens are those of its parts, if it is cut where `ends_word` allows.

        BPE merges nothing that no token spells. A unigram model's ties depend on all that came before.
        """
        head, tail = f"{SAMPLE} {SAMPLE} and", f" so {SAMPLE}"
        whole, first, lead, second = self.split_each([head + tail, head, "a", "a" + tail])
        return self.is_bpe and whole == first + second[len(lead) :] and self.ends_word("a")

    def ends_word(self, letter: str) -> bool:
        """Whether no token runs on from this letter into a space."""
        return letter.encode()[-1:] not in self._before_spaces

    @functools.cached_property
    def _before_spaces(self) -> set[bytes]:
        return {byte for piece in self.pieces if b" " in piece[1:] for byte in _BEFORE_A_SPACE.findall(piece)}

    def _vocabulary(self, ends: Sequence[int]) -> Vocabulary:
        banned = tuple(token for token, piece in enumerate(self.pieces) if not piece and token not in ends)
        return Vocabulary(self.fingerprint, len(self.pieces), ends[0], banned, tuple(ends[1:]))

    def suits(self, vocabulary: Vocabulary) -> bool:
        """Whether a model with that vocabulary means by each token what this tokenizer does."""
        splitter = vocabulary.splitter or vocabulary.tokenizer
        return vocabulary.size == len(self.pieces) and splitter in (self.splitter, self.fingerprint)

    def encode(self, text: str, split: Split | None = None) -> list[int]:
        """The tokens of a prompt, `opening` first. Raises ValueError if `text` has a lone surrogate."""
        try:
            text.encode()
        except UnicodeEncodeError as error:
            raise ValueError(f"the text has a lone surrogate at character {error.start}") from None
        return [*self.opening, *self._of_text((split or self._split)(text))]

    def encode_whole(self, text: str, split: Split | None = None) -> list[int]:
        """As `encode`, but raises ValueError where that would drop or change a character."""
        tokens = self.encode(text, split)
        self.require_spelled(text, tokens)
        return tokens

    def encode_messages(
        self,
        messages: Sequence[Turn],
        date: datetime.date | None = None,
        variables: TemplateKwargs | None = None,
        split: Split | None = None,
    ) -> list[int]:
        """The tokens of a conversation, up to where the assistant writes. Raises ValueError.

        `date` is what the template takes for the present day, and is today unless it is given.
        """
        raise ValueError("this roster has no chat template; send a prompt for the models to continue")

    def decode(self, tokens: Iterable[int]) -> str:
        """The text of a whole sequence, from the start of its prompt."""
        text = self._spell(tokens)
        return text.removeprefix(" ") if self.leading_space else text

    def require_spelled(self, text: str, tokens: Iterable[int]) -> None:
        """Raise ValueError if `tokens` drop or change a character of `text`, other than spacing."""
        spelled = self.decode(tokens)
        if spelled == text:
            return
        wanted, kept = (composed(_SPACING.sub("", each)) for each in (text, spelled))
        if wanted != kept:
            lost = wanted[common_start(wanted, kept) :][:1] or kept[-1]
            raise ValueError(f"the models' tokenizer cannot spell {lost!r} (U+{ord(lost):04X})")

    def require_lossless(self) -> None:
        """Raise ValueError if ordinary text would be changed. Only rosters from before this check may."""
        if (spelled := self.decode(self.encode(SAMPLE))) != SAMPLE:
            raise ValueError(
                f"its tokens do not spell the text that they encode ({SAMPLE!r} becomes {spelled!r}); "
                "it must be byte-level or have byte fallback, and must not normalise text"
            )

    def require_servable(self) -> None:
        """Raise ValueError if it is not fit for a new roster."""
        self.require_lossless()
        if self.chat_format:
            self.chat_format.require_servable()

    def _spell(self, tokens: Iterable[int]) -> str:
        return b"".join(map(self.pieces.__getitem__, tokens)).decode(errors=INVALID_BYTES)


class SentencePiece(Tokenizer):
    """A SentencePiece model. Its bytes are the model file's."""

    def __init__(self, blob: bytes) -> None:
        super().__init__(blob)
        self._model = model = sentencepiece.SentencePieceProcessor()
        try:
            model.load_from_serialized_proto(blob)
        except RuntimeError:
            raise ValueError("this is not a SentencePiece model") from None
        self.opening = [model.bos_id()] if model.bos_id() >= 0 else []
        self.pieces = [self._piece(token) for token in range(model.vocab_size())]
        self.control_names = tuple(model.id_to_piece(at) for at, piece in enumerate(self.pieces) if not piece)
        self.vocabulary = self._vocabulary([model.eos_id()])
        self.leading_space = self._spell(self._split(SAMPLE)).startswith(" ")
        try:
            model.nbest_encode_as_ids("a", 2)
        except RuntimeError:  # Only a unigram model can. One of words or characters is as local as BPE.
            self.is_bpe = True

    def _piece(self, token: int) -> bytes:
        if self._model.is_control(token) or self._model.is_unknown(token):
            return b""
        return fallback_piece(self._model.id_to_piece(token))

    def _split(self, text: str) -> list[int]:
        tokens: list[int] = self._model.encode(text)
        return tokens

    def split_each(self, texts: list[str]) -> list[list[int]]:
        return self._model.encode(texts, num_threads=1) if len(texts) > 1 else super().split_each(texts)


def common_start(one: str, other: str) -> int:
    """How many leading characters are the same."""
    shorter = min(len(one), len(other))
    return next((at for at in range(shorter) if one[at] != other[at]), shorter)


def fingerprint_of(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:16]


def fallback_piece(name: str) -> bytes:
    """The bytes of a token, from its name in a vocabulary with byte fallback."""
    if byte := _BYTE_PIECE.fullmatch(name):
        return bytes.fromhex(byte[1])
    return name.replace("\u2581", " ").encode()
