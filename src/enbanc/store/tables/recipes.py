"""How a long prompt's record is laid out: as chunks that sessions can share, and a recipe that joins them.

Each long field is one part, in JSON, which has no lengths that an addition would change. A part is cut where
its content says, so an edit changes only the chunks that it touches. What follows the last cut is its tail,
and stays in the recipe. Cutting otherwise in a later release would cost room, and change nothing stored.
"""

import hashlib
import zlib
from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from enbanc.domain.masks import Mask, Terms
from enbanc.domain.session import LAST_TOKENS, Detail, LastTokens, NewSession
from enbanc.domain.turn import Turn

LONG = 4096
"""A prompt of fewer tokens is kept whole in its session's row, and costs no further statement."""
TEXT = 2
"""The part that has `prompt_text`."""
_SHORTEST, _LONGEST = 384, 1536
_WINDOW = 24
_MIXER = 0x9E3779B97F4A7C15
_PLACES = 1 << 20
_PARTS = {Detail.STATE: 2, Detail.TEXT: 4, Detail.MASKING: 6, Detail.WHOLE: 7}
_Turns = tuple[Turn, ...]
_Choices = tuple[tuple[tuple[str, str], ...], Terms, tuple[str, ...], str]
_DECODERS: list[msgspec.json.Decoder[Any]] = [
    msgspec.json.Decoder(kind) for kind in (tuple[Mask, ...], _Choices, str, _Turns, str, _Turns, list[int])
]


class Address(NamedTuple):
    pack: str
    place: int


class Cut(NamedTuple):
    chunks: list[bytes]
    tail: bytes
    digest: bytes


class _Part(msgspec.Struct, array_like=True):
    steps: list[int]
    """From each chunk's address to the next. Nearly all are 1, and compress to nothing."""
    tail: bytes
    digest: bytes


class Recipe(msgspec.Struct):
    short: NewSession
    """Its long fields are empty, but for the prompt's last tokens."""
    prompt_tokens: int
    preview: str
    packs: list[str]
    parts: list[_Part]

    @classmethod
    def of(cls, new: NewSession, cuts: list[Cut], addresses: list[list[Address]]) -> "Recipe":
        packs, parts = sorted({each.pack for some in addresses for each in some}), []
        for (_, tail, digest), some in zip(cuts, addresses, strict=True):
            numbers = [packs.index(pack) * _PLACES + place for pack, place in some]
            parts.append(_Part([to - since for since, to in pairwise([0, *numbers])], tail, digest))
        masking = new.masking and replace(
            new.masking, prompt="", messages=(), masks=(), terms=Terms(), unmatched=()
        )
        last = new.prompt[-LAST_TOKENS:]
        short = replace(new, prompt=last, prompt_text="", messages=(), masking=masking, absent_names=())
        return cls(short, len(new.prompt), new.preview, packs, parts)

    def encode(self) -> bytes:
        return zlib.compress(msgspec.msgpack.encode(self))

    @staticmethod
    def decode(content: bytes) -> "Recipe | None":
        """None if it is damaged, or is a short prompt's whole record."""
        try:
            return _RECIPES.decode(zlib.decompress(content))
        except zlib.error:
            return None

    def addresses(self, detail: Detail = Detail.WHOLE) -> list[list[Address]]:
        """For each part that is needed."""
        return [
            [Address(self.packs[number // _PLACES], number % _PLACES) for number in accumulate(part.steps)]
            for part in self.parts[: _PARTS[detail]]
        ]

    def join(self, chunks: Sequence[Sequence[bytes]]) -> NewSession | None:
        """From the chunks at its `addresses`. None unless they give exactly what was written."""
        values: list[Any] = []
        for part, some, decoder in zip(self.parts, chunks, _DECODERS, strict=False):
            if _digest(content := b"".join([*some, part.tail])) != part.digest:
                return None
            values.append(decoder.decode(content))
        masks, (absent_names, terms, unmatched, abridged), *rest = values
        unread = ["", (), abridged, (), LastTokens(self.prompt_tokens, self.short.prompt)]
        text, messages, sent, sent_messages, prompt = rest + unread[len(rest) :]
        masking = self.short.masking and replace(
            self.short.masking,
            prompt=sent,
            messages=sent_messages,
            masks=masks,
            terms=terms,
            unmatched=unmatched,
        )
        return replace(
            self.short,
            prompt=prompt,
            prompt_text=text,
            messages=messages,
            masking=masking,
            absent_names=absent_names,
        )


_RECIPES = msgspec.msgpack.Decoder(Recipe)


def is_long(new: NewSession) -> bool:
    return len(new.prompt) >= LONG


def parts(new: NewSession) -> list[object]:
    own = [new.prompt_text, new.messages]
    if (masking := new.masking) is None:
        return [(), (new.absent_names, Terms(), (), ""), *own, "", (), new.prompt]
    choices = new.absent_names, masking.terms, masking.unmatched, masking.abridged_prompt()
    return [masking.masks, choices, *own, masking.prompt, masking.messages, new.prompt]


def cut(part: object) -> Cut:
    """Each chunk ends, among the lengths allowed, where a hash of the bytes that follow is least."""
    import numpy as np  # Store nodes and most commands never need it.

    content, ends = msgspec.json.encode(part), [0]
    if (count := len(content) - _WINDOW) >= _LONGEST:
        hashes = np.ndarray(count, "<u8", content, 0, (1,)) * np.uint64(_MIXER)
        hashes += np.ndarray(count, "<u8", content, _WINDOW - 8, (1,))
        hashes *= np.uint64(_MIXER)
        while (start := ends[-1]) + _LONGEST <= count:
            end = start + _SHORTEST + int(hashes[start + _SHORTEST : start + _LONGEST].argmin())
            # A word that is cut in two must be indexed again for each session.
            ends.append(max(end, content.find(b" ", end, end + _WINDOW)))
    return Cut([content[start:end] for start, end in pairwise(ends)], content[ends[-1] :], _digest(content))


def _digest(content: bytes) -> bytes:
    return hashlib.sha256(content).digest()[:8]
