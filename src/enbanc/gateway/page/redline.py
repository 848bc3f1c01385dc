"""How a revision differs from the clause that it revises, word by word."""

import difflib
import itertools
import re
from collections.abc import Sequence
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
    """The parts but the deleted ones are the revision.

    The parts but the inserted ones, and then `unreached`, are the earlier clause.
    """

    parts: list[Piece]
    unreached: str = ""
    """The end of the earlier clause, if the revision was cut off or stopped, or is not there yet."""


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
    """The earlier clause is the assistant's last finished message. If there is none, all is kept.

    Only a `whole` revision, which the models ended themselves, can have deleted the end of that clause.
    """
    clause = session.prompt_text[session.clause_start :] + text
    earlier = [message.content for message in session.messages[:-1] if message.role == "assistant"]
    if not earlier:
        return Redline([Piece("kept", clause)])
    old, new = _WORDS.findall(earlier[-1]), _WORDS.findall(clause)
    steps = _Matcher(old, new).get_opcodes()
    parts = []
    old_at = new_at = 0
    for change, old_from, old_to, new_from, new_to in steps if whole else steps[: _reached(steps)]:
        before, after = "".join(old[old_from:old_to]), "".join(new[new_from:new_to])
        changed = [Piece("deleted", before), Piece("inserted", after)]
        parts += [Piece("kept", after)] if change == "equal" else changed
        old_at, new_at = old_to, new_to
    unreached, last = "".join(old[old_at:]), "".join(new[new_at:])
    is_mid_word = unreached.startswith(last)
    parts.append(Piece("kept" if is_mid_word else "inserted", last))
    return Redline([part for part in parts if part.text], unreached.removeprefix(last))


def _reached(steps: Sequence[tuple[str, int, int, int, int]]) -> int:
    """How many of these steps lead to the start of the earlier clause that is fewest edits from the revision.

    Its last words may match by chance far ahead. So each kept word speaks for going on, and each word
    that is dropped with nothing in its place speaks against.
    """
    gains = (
        new_to - new_from if change == "equal" else min(0, (new_to - new_from) - (old_to - old_from))
        for change, old_from, old_to, new_from, new_to in steps
    )
    totals = [0, *itertools.accumulate(gains)]
    return totals.index(max(totals))
