"""How far a text starts as a published precedent does."""

import re
from collections.abc import Iterable

_WRAP = re.compile(r"(?<!\n)\n(?!\n)")


def shared_lines(text: str, precedents: Iterable[str]) -> int:
    """The length of the whole lines with which both `text` and one of the precedents start."""
    shared, text = 0, text + "\n"
    for precedent in precedents:
        if (precedent := precedent + "\n").startswith(text[:shared]):
            while (end := text.find("\n", shared) + 1) and precedent.startswith(text[shared:end], shared):
                shared = end
    return shared


def as_if_published(read: str) -> str:
    """A file's text without the line breaks that were kept for masking. Its length stays."""
    return _WRAP.sub(" ", read)


def with_published_start(read: str, precedents: Iterable[str]) -> str:
    """Published paragraphs are not masked, so they need no line break, and must have none to match."""
    joined = as_if_published(read)
    shared = shared_lines(joined, precedents)
    return joined[:shared] + read[shared:]
