"""Cuts a text where its own words say, so that an edit leaves later passages as they were."""

import re
import zlib
from collections.abc import Iterator

_LONGEST = 2000
_PROSE = re.compile(r"(?=[A-Z][^\n]{50})(?>[^\n]{0,40}? [a-z]+\b){4}")
_PROSE_EDGE = re.compile(
    rf"\n\n(?:(?<=[a-z][.;]..)(?<=[^\n]{{102}}..)|(?<![:,]..)(?<=.{{{_LONGEST}}})(?={_PROSE.pattern}))",
    re.DOTALL,
)
"""The end of a paragraph of prose, or well into a text its start, as when she adds words after a contract.

Short lines stay together, since a signature block or an address may have a paragraph for each.
"""
_SENTENCE_END = re.compile(r"[.;](?<=[a-z]{4}.)\s")
_BLANK = re.compile(r"\s")
_OVERLAP = 200
"""Characters that are read again after a cut inside a sentence, so that no name is read in halves only."""


def passages(text: str) -> Iterator[tuple[int, str]]:
    """Each with its offset."""
    at = 0
    while at < len(text):
        if prose := _PROSE_EDGE.search(text, at + 100, at + _LONGEST):
            end = following = prose.end()
        elif len(text) - at <= _LONGEST:
            end = following = len(text)
        elif not (end := (following := _cut(text, at, _SENTENCE_END, 100))):
            end = _cut(text, at, _BLANK, 3 * _OVERLAP) or at + _LONGEST
            following = max(text.rfind(" ", end - 2 * _OVERLAP, end - _OVERLAP) + 1, end - 2 * _OVERLAP)
        yield at, text[at:end]
        at = following


def _cut(text: str, start: int, place: re.Pattern[str], shortest: int) -> int:
    """Of such places in a passage, the one after the words with the least hash. 0 if none."""
    ends = (found.end() for found in place.finditer(text, start + shortest, start + _LONGEST))
    return min(ends, key=lambda end: zlib.crc32(text[end - 32 : end].encode()), default=0)
