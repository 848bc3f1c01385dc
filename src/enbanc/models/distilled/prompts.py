"""Prompts like lawyers', made from public documents alone."""

import random
import re
from collections.abc import Sequence
from typing import NamedTuple

from enbanc.decoding.arrays import I32
from enbanc.domain.tokenizer import Tokenizer
from enbanc.domain.turn import Turn
from enbanc.models.card import ModelError

_SHORTEST, _LONGEST = 100, 500
"""Characters of a passage. The firms must read every prompt, so they are kept short."""
_HELD_OUT_ONE_IN = 8
_HEADING = re.compile(r"(?:\d+(?:\.\d+)*\.? )?([A-Z][A-Za-z ]{5,40})[.:] ")
_DRAFTS = (
    "Draft a {} clause.",
    "Write a short clause on {}.",
    "Draft the {} section of a commercial agreement.",
    "I need a mutual {} clause for a contract between two companies.",
)
_REVISIONS = (
    "Make this clause mutual.",
    "Rewrite this in plain English.",
    "Add a notice period of thirty days.",
    "Make this stricter.",
    "Shorten this clause.",
)


class _Part(NamedTuple):
    passages: list[str]
    headings: list[str]


class Prompts:
    """The last eighth of the passages, and the headings that only they have, are held out of training."""

    def __init__(self, documents: Sequence[I32], tokenizer: Tokenizer) -> None:
        self._tokenizer = tokenizer
        lines = (line for text in documents for line in tokenizer.decode(text.tolist()).splitlines())
        passages = list(dict.fromkeys(_shortened(line) for line in lines if len(line) >= _SHORTEST))
        if len(passages) < _HELD_OUT_ONE_IN:
            raise ModelError(
                f"the public documents need at least {_HELD_OUT_ONE_IN} different paragraphs "
                f"of {_SHORTEST} characters or more, and have {len(passages)}"
            )
        edge = len(passages) - len(passages) // _HELD_OUT_ONE_IN
        taught = _headings(passages[:edge])
        self._training = _Part(passages[:edge], taught)
        self._held_out = _Part(passages[edge:], sorted(set(_headings(passages[edge:])) - set(taught)))

    def draw(self, number: int, *, held_out: bool) -> list[int] | list[Turn]:
        """Text to continue. With a chat template, as often an instruction, and as often a revision."""
        choose, part = random.Random(number), self._held_out if held_out else self._training
        passage, kind = choose.choice(part.passages), choose.randrange(3) if self._tokenizer.template else 0
        if kind == 0:
            words = passage.split()
            return self._tokenizer.encode(" ".join(words[: choose.randint(1, len(words))]))
        if kind == 1 and part.headings:
            return [Turn("user", choose.choice(_DRAFTS).format(choose.choice(part.headings)))]
        asked = Turn("user", f"{choose.choice(_REVISIONS)}\n\nReply with the revised clause only.")
        return [Turn("user", "Give me the clause to revise."), Turn("assistant", passage), asked]


def _shortened(line: str) -> str:
    return line if len(line) <= _LONGEST else line[:_LONGEST].rsplit(" ", 1)[0]


def _headings(passages: Sequence[str]) -> list[str]:
    return sorted({found[1].lower() for found in map(_HEADING.match, passages) if found})
