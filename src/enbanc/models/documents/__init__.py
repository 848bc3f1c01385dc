"""Reads a firm's own documents as the plain paragraphs that a reader of them sees."""

import re
from collections.abc import Callable, Iterator
from pathlib import Path

from enbanc.domain.prompts import tidy
from enbanc.models.card import ModelError
from enbanc.models.corpus import unwrap
from enbanc.models.documents.markdown import markdown_text
from enbanc.models.documents.word import word_text

_HYPHENATED = re.compile("\xad[ \t]*\n[ \t]*(?=\\w)")
"""A line that was wrapped at a soft hyphen, in the middle of a word."""


def _plain(path: Path) -> str:
    try:
        text = path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError:
        raise ModelError(f"{path} is not UTF-8 text: save it again as UTF-8") from None
    if "\0" in text:
        raise ModelError(f"{path} has NUL characters, so it is not UTF-8 text: save it again as UTF-8")
    return _HYPHENATED.sub("", text)


_READERS: dict[str, Callable[[Path], str]] = {
    ".txt": _plain,
    ".md": lambda path: markdown_text(_plain(path)),
    ".docx": word_text,
}


def is_document(path: Path) -> bool:
    return path.suffix.lower() in _READERS


def read_document(path: Path) -> str:
    try:
        return unwrap(tidy(_READERS[path.suffix.lower()](path)))
    except OSError as error:
        raise ModelError(f"cannot read {path}: {error.strerror}") from None


def files_under(folder: Path) -> Iterator[Path]:
    """Every file below `folder` in order of name, but for hidden ones and Word's lock files."""
    for path in sorted(folder.iterdir()):
        if not path.name.startswith((".", "~$")):
            yield from files_under(path) if path.is_dir() else [path]
