"""How a revision differs from the clause that it revises, word by word."""

import difflib
import itertools
import re
from typing import Literal

import msgspec

from enbanc.domain.session import Session

_WORDS = re.compile(r"\s*(?:\w+|[^\w\s])|\s+")
"""Each has the space before it, so that a change does not leave stray spaces unchanged inside it."""
_MOST_STEPS = 10_000_000
"""About a second's work. Comparing can take cubic time, on a long text that repeats itself."""


class Piece(msgspec.Struct):
    kind: Literal["kept", "deleted", "inserted"]
    text: str


class Redline(msgspec.Struct):
    """Without the inserted parts it is the earlier clause, and without the deleted ones the revision."""

    parts: list[Piece]


class _Matcher(difflib.SequenceMatcher[str]):
    """Once its steps are spent, each stretch that is left counts as replaced whole."""

    def __init__(self, old: list[str], new: list[str]) -> None:
        super().__init__(None, old, new)
        places = self.b2j  # type: ignore[attr-defined]
        self._steps_before = [0, *itertools.accumulate(1 + len(places.get(word, ())) for word in old)]
        self._steps_left = _MOST_STEPS

    def find_longest_match(
        self, alo: int = 0, ahi: int | None = None, blo: int = 0, bhi: int | None = None
    ) -> difflib.Match:
        steps = self._steps_before[-1 if ahi is None else ahi] - self._steps_before[alo]
        if steps > self._steps_left:
            return difflib.Match(alo, blo, 0)
        self._steps_left -= steps
        return super().find_longest_match(alo, ahi, blo, bhi)


def redline(session: Session, text: str) -> Redline:
    """The earlier clause is the assistant's last finished message. If there is none, all is kept."""
    clause = session.prompt_text[session.clause_start :] + text
    earlier = [message.content for message in session.messages[:-1] if message.role == "assistant"]
    if not earlier:
        return Redline([Piece("kept", clause)])
    old, new = _WORDS.findall(earlier[-1]), _WORDS.findall(clause)
    parts = []
    for change, old_from, old_to, new_from, new_to in _Matcher(old, new).get_opcodes():
        before, after = "".join(old[old_from:old_to]), "".join(new[new_from:new_to])
        changed = [Piece("deleted", before), Piece("inserted", after)]
        parts += [Piece("kept", after)] if change == "equal" else changed
    return Redline([part for part in parts if part.text])
