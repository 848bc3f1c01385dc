"""How a revision differs from the clause that it revises, word by word."""

import difflib
import re
from typing import Literal

import msgspec

from enbanc.domain.session import Session

_WORDS = re.compile(r"\s*(?:\w+|[^\w\s])|\s+")
"""Each has the space before it, so that a change does not leave stray spaces unchanged inside it."""


class Piece(msgspec.Struct):
    kind: Literal["kept", "deleted", "inserted"]
    text: str


class Redline(msgspec.Struct):
    """Without the inserted parts it is the earlier clause, and without the deleted ones the revision."""

    parts: list[Piece]


def redline(session: Session, text: str) -> Redline:
    """The earlier clause is the assistant's last finished message. If there is none, all is kept."""
    clause = session.prompt_text[session.clause_start :] + text
    earlier = [message.content for message in session.messages[:-1] if message.role == "assistant"]
    if not earlier:
        return Redline([Piece("kept", clause)])
    old, new = _WORDS.findall(earlier[-1]), _WORDS.findall(clause)
    parts = []
    for change, old_from, old_to, new_from, new_to in difflib.SequenceMatcher(None, old, new).get_opcodes():
        before, after = "".join(old[old_from:old_to]), "".join(new[new_from:new_to])
        changed = [Piece("deleted", before), Piece("inserted", after)]
        parts += [Piece("kept", after)] if change == "equal" else changed
    return Redline([part for part in parts if part.text])
