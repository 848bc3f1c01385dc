"""Placeholders that stand for a client's words in what the firms read and write."""

import functools
import re
from typing import Annotated

import msgspec
from msgspec import Meta

from enbanc.domain.turn import Turn

MAX_TERMS = 500
MAX_MASKS = 2000

_KINDS = ("Party", "Person", "Address", "Email", "Website", "Phone", "Amount", "Name")
_KIND = "|".join(form for kind in _KINDS for form in (kind, kind.upper()))
_BEGUN = "|".join(kind[:length] for kind in _KIND.split("|") for length in range(1, len(kind) + 1))
LABEL = re.compile(rf"(?:{_KIND}) [0-9]{{1,5}}(?:-[0-9]{{1,5}})?")
"""A placeholder without its brackets, which models often leave out."""
_PLACEHOLDER = re.compile(rf"\[{LABEL.pattern}\]|{LABEL.pattern}(?![.,-]?[0-9])")
UNFINISHED = re.compile(rf"(?:\[?(?:(?:{_KIND}) [0-9-]{{0,12}}[.,]?|{_BEGUN})|\[)\Z")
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
        return _PLACEHOLDER.sub(lambda found: self._real.get(found[0].strip("[]"), found[0]), text)

    @functools.cached_property
    def _real(self) -> dict[str, str]:
        return {mask.placeholder.strip("[]"): mask.text for mask in self.masks}


def fold(term: str) -> str:
    """What all spellings of a term share."""
    return " ".join(term.casefold().replace("’", "'").split())
