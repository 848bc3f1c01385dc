"""How a revision differs from the clause that it revises, word by word."""

import difflib
import itertools
import operator
import re
from typing import Literal

import msgspec

from enbanc.domain.layouts import is_revision
from enbanc.domain.session import Session

_WORDS = re.compile(r"\s*(?:\w+|[^\w\s])|\s+")
"""Each has the space before it, so that a change does not leave stray spaces unchanged inside it."""
_MOST_STEPS = 10_000_000
"""About a second's work. Comparing can take cubic time, on a long text that repeats itself."""


class Piece(msgspec.Struct):
    kind: Literal["kept", "deleted", "inserted"]
    text: str


class Redline(msgspec.Struct):
    """The parts but the deleted ones are the revision.

    The parts but the inserted ones, and then `unreached`, are the earlier clause.
    """

    parts: list[Piece]
    broken_off: bool = False
    """Whether it is a revision that the models have not ended. None of its changes counts then."""
    unreached: str = ""
    """If it broke off, the earlier clause from where the revision departs from it or ends."""
    unplaced: str = ""
    """If it broke off, the revision from where it departs. That is the text of the last part."""
    unknown_placeholders: list[str] = []
    """Those of the whole clause, `unreached` included, for which no name was put back."""

    def whole_clause(self) -> list[Piece]:
        """The revision, or the earlier clause if it broke off."""
        placed = self.parts[:-1] if self.unplaced else self.parts
        return [*placed, Piece("kept", self.unreached)] if self.unreached else placed

    def accepted(self) -> str:
        return "".join(part.text for part in self.whole_clause() if part.kind != "deleted")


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


def redline(session: Session, text: str, *, whole: bool) -> Redline:
    """A revision's earlier clause is the assistant's last finished message. Other sessions keep all.

    Only a `whole` revision, which the models ended themselves, changes that clause. Until then a sentence
    that they skipped may yet come, and what looks like a change to one may be an addition.
    """
    clause = session.prompt_text[session.clause_start :] + text
    earlier = [message.content for message in session.messages[:-1] if message.role == "assistant"]
    if not (earlier and is_revision(session.messages)):
        return Redline([Piece("kept", clause)])
    old, new = _WORDS.findall(earlier[-1]), _WORDS.findall(clause)
    found = Redline(_changes(old, new)) if whole else _broken_off(old, new)
    found.parts = [part for part in found.parts if part.text]
    return found


def _changes(old: list[str], new: list[str]) -> list[Piece]:
    parts = []
    for change, old_from, old_to, new_from, new_to in _Matcher(old, new).get_opcodes():
        before, after = "".join(old[old_from:old_to]), "".join(new[new_from:new_to])
        changed = [Piece("deleted", before), Piece("inserted", after)]
        parts += [Piece("kept", after)] if change == "equal" else changed
    return parts


def _broken_off(old: list[str], new: list[str]) -> Redline:
    earlier, written = "".join(old), "".join(new)
    same = sum(itertools.takewhile(bool, map(operator.eq, old, new)))
    kept = written if earlier.startswith(written) else "".join(new[:same])
    unreached, unplaced = earlier.removeprefix(kept), written.removeprefix(kept)
    return Redline([Piece("kept", kept), Piece("inserted", unplaced)], True, unreached, unplaced)
