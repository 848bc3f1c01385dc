"""Placeholders that stand for a client's words in what the firms read and write."""

import functools
import re
from typing import Annotated

import msgspec
from msgspec import Meta

from enbanc.domain.turn import Turn

MAX_TERMS = 500
MAX_MASKS = 2000
PLACEHOLDER = re.compile(r"\[[A-Za-z]{1,8} [0-9-]{1,12}\]")
UNFINISHED = re.compile(r"\[(?:[A-Za-z]{1,8}(?: [0-9-]{0,12})?)?\Z")
"""The end of a text that may grow into a placeholder."""

_Terms = Annotated[tuple[Annotated[str, Meta(max_length=200)], ...], Meta(max_length=MAX_TERMS)]


class Terms(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A user's own choices: words to `hide` that are not detected, and detected ones to `release`."""

    hide: _Terms = ()
    release: _Terms = ()


class Mask(msgspec.Struct, frozen=True):
    placeholder: str
    text: str


class Masking(msgspec.Struct, frozen=True, dict=True):
    """The `prompt` and `messages` that the firms get, the `masks` that undo them, and the user's `terms`."""

    prompt: str
    messages: tuple[Turn, ...]
    masks: tuple[Mask, ...]
    terms: Terms

    def reveal(self, text: str) -> str:
        """A placeholder that the models made up stays as it is."""
        return PLACEHOLDER.sub(lambda found: self._real.get(found[0], found[0]), text)

    @functools.cached_property
    def _real(self) -> dict[str, str]:
        return {mask.placeholder: mask.text for mask in self.masks}


def fold(term: str) -> str:
    """What all spellings of a term share."""
    return " ".join(term.casefold().replace("’", "'").split())
