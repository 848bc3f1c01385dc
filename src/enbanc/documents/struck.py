"""Struck-out text takes no room, unless two figures would become one."""

import itertools
import re
from collections.abc import Iterable

from enbanc.documents.document import Remark

Piece = tuple[str, str]
"""Text, and its script or `STRUCK`."""
STRUCK = "struck"
_FIGURE_GOES_ON = re.compile(r"(?<=\d)[.,]?\d|(?<=\d[.,])\d|(?<=[⁰¹²³⁴-⁹])[⁰¹²³⁴-⁹]")


def closed_up(pieces: Iterable[Piece], remarks: set[Remark]) -> list[Piece]:
    """The stretches of each script, without the struck ones. How they were split does not count."""
    stretches = [("", ""), *_stretches(pieces), ("", "")]
    kept = []
    for before, (text, script), after in zip(stretches, stretches[1:], stretches[2:], strict=False):
        if script != STRUCK:
            kept.append((text, script))
        elif before[1] == after[1] and has_blank(text) and _is_one_figure(before[0], after[0]):
            remarks.add(Remark.FIGURE)
            kept.append((" " * _parts_figures(before[0], text, after[0]), before[1]))
    return _stretches(kept)


def has_blank(text: str) -> bool:
    return any(map(str.isspace, text))


def _parts_figures(before: str, struck: str, after: str) -> bool:
    """Not if both its ends lie inside figures, as in 20~~23 or 20~~24, or if what follows can begin none."""
    cuts_both = _is_one_figure(before, struck + after) and _is_one_figure(before + struck, after)
    return not (cuts_both or after.startswith((",", ".", "00")))


def _is_one_figure(left: str, right: str) -> bool:
    return bool(_FIGURE_GOES_ON.match(left + right, len(left)))


def _stretches(pieces: Iterable[Piece]) -> list[Piece]:
    groups = itertools.groupby((piece for piece in pieces if piece[0]), key=lambda piece: piece[1])
    return [("".join(text for text, _ in group), script) for script, group in groups]
