"""What a constraint becomes in a masked session. Its text must still fit once the names are back."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

from enbanc.constraints.patterns import avoiding, matching
from enbanc.constraints.regular import ANY_TEXT, Language, Unsupported
from enbanc.domain.constraints import Job
from enbanc.domain.literals import of_pattern
from enbanc.domain.masks import KINDS

_KIND = "|".join("".join(f"[{letter.lower()}{letter.upper()}]" for letter in kind) for kind in KINDS)
_LABEL = rf"(?:{_KIND})[\s\x1c-\x1f\x85_#-]{{0,2}}[0-9]"
"""How anything starts that could be taken for a placeholder."""


class Hidden:
    """With nothing hidden it changes nothing."""

    def __init__(self, job: Job) -> None:
        self._masks = job.masks
        self._sent = dict(zip(job.constraint.literals(), job.sent, strict=True)) if job.masks else {}
        self.prose = avoiding(self.visible(job.constraint.bad_words), job.endings)
        """The texts that have no bad word."""

    def sent(self, value: Any) -> Any:
        """A literal, or a JSON value, as the firms may see it."""
        if isinstance(value, dict):
            return {self.sent(key): self.sent(each) for key, each in value.items()}
        if isinstance(value, list):
            return list(map(self.sent, value))
        if type(value) in (int, float):
            self.visible([repr(value)])
        if not (self._masks and isinstance(value, str)):
            return value
        if value not in self._sent:
            raise Unsupported("it has text in a place where masking does not look")
        return self._sent[value]

    def visible(self, texts: Sequence[str]) -> Sequence[str]:
        """Those for which no placeholder can stand: a number, or a word that the models must not write."""
        for text in texts:
            if self.sent(text) != text:
                raise Unsupported(f"{text!r:.110} is hidden from the firms; release it, or leave it out")
        return texts

    def vetted(self, pattern: str) -> str:
        if self._masks and any(self.sent(text) != text for text, _ in of_pattern(pattern)):
            raise Unsupported("it spells a name that is hidden from the firms; use an enum or a choice")
        return pattern

    @functools.cached_property
    def unchanged(self) -> Language:
        """The texts that read the same with the names back."""
        if not self._masks:
            return ANY_TEXT
        return matching(rf"{_LABEL}|\[[A-Za-z]{{0,10}}(?: [0-9-]*)?$", search=True).complement()

    def placeholders(self, fits: Callable[[str], bool]) -> Language:
        """Those that can be a whole value, since their words fit."""
        return Language.of(mask.placeholder for mask in self._masks if fits(mask.text))
