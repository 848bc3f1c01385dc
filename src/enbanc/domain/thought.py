"""The thought that some models write before their answer, and how it is told from the clause."""

import enum
from typing import NamedTuple

import msgspec


class Thought(msgspec.Struct, frozen=True):
    """How a session's output may start with a thought. It is stored, so the text never reads another way."""

    opening: str
    closing: str
    opened: bool = False
    """Whether the prompt has opened it. Otherwise there is one only if the output starts with a mark."""
    shown: bool = True
    """Whether its readers get it, or only the count of its tokens."""


class Phase(enum.IntEnum):
    UNDECIDED = enum.auto()
    """There have been only blanks, and perhaps the start of a mark."""
    OPENED = enum.auto()
    THINKING = enum.auto()
    CLOSED = enum.auto()
    CLAUSE = enum.auto()


class Thinking(NamedTuple):
    """How far an output has got on its way to the clause. Marks and the blanks beside them are dropped."""

    marks: Thought
    phase: Phase = Phase.UNDECIDED
    held: str = ""
    """What has not been released. In the last phase it is the start of the clause."""
    found: bool = False
    """Whether the output has had a mark."""

    @property
    def has_thought(self) -> bool:
        return self.found or self.marks.opened

    def after(self, text: str) -> tuple["Thinking", str]:
        """The state after more of the output, and the part of the thought which that releases."""
        marks, phase, text, found, thought = self.marks, self.phase, self.held + text, self.found, ""
        if phase is Phase.UNDECIDED:
            bare, both = text.lstrip(), (marks.opening, marks.closing)
            if (found := bare.startswith(both)) or not any(mark.startswith(bare) for mark in both):
                phase = Phase.OPENED if found or marks.opened else Phase.CLAUSE
                text = bare.removeprefix(marks.opening) if found else text
        if phase is Phase.OPENED and (text := text.lstrip()):
            phase = Phase.THINKING
        if phase is Phase.THINKING:
            thought, closing, rest = text.partition(marks.closing)
            thought = (thought if closing else text[: possible_start(text, marks.closing)]).rstrip()
            phase, text = (Phase.CLOSED, rest) if closing else (phase, text[len(thought) :])
        if phase is Phase.CLOSED and (text := text.lstrip()):
            phase = Phase.CLAUSE
        return Thinking(marks, phase, text, found), thought


def possible_start(text: str, stop: str) -> int:
    """The first place from which the rest of `text` could grow into `stop`."""
    start = text.find(stop[0], max(len(text) - len(stop), 0))
    while start >= 0 and not stop.startswith(text[start:]):
        start = text.find(stop[0], start + 1)
    return len(text) if start < 0 else start
