"""How far a text starts as a published precedent does."""

import os
import re
from collections.abc import Iterable

_WRAP = re.compile(r"(?<!\n)\n(?!\n)")


def shared_lines(text: str, precedents: Iterable[str]) -> int:
    """The length of the whole lines with which both `text` and one of the precedents start."""
    starts = (os.path.commonprefix([each + "\n", text + "\n"]) for each in precedents)  # noqa: RUF071  # No paths.
    return max((start.rfind("\n") + 1 for start in starts), default=0)


def as_if_published(read: str) -> str:
    """A file's text without the line breaks that were kept for masking. Its length stays."""
    return _WRAP.sub(" ", read)


def with_published_start(read: str, precedents: Iterable[str]) -> str:
    """Published paragraphs are not masked, so they need no line break, and must have none to match."""
    joined = as_if_published(read)
    shared = shared_lines(joined, precedents)
    return joined[:shared] + read[shared:]
