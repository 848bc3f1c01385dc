"""Reads text, Markdown and Word files as the plain paragraphs that a reader of them sees."""

import re
from collections.abc import Callable, Iterator
from pathlib import Path

from enbanc.documents.document import Document, DocumentError, Refused, finished, unwrap
from enbanc.documents.markdown import read_markdown
from enbanc.documents.word import read_word

__all__ = ["Document", "DocumentError", "Refused", "files_under", "is_document", "read_document"]

_HYPHENATED = re.compile("\xad[ \t]*\n[ \t]*(?=\\w)")
"""A line that was wrapped at a soft hyphen, in the middle of a word."""


def _plain(path: Path) -> str:
    try:
        text = path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError:
        raise DocumentError(f"{path} is not UTF-8 text: save it again as UTF-8") from None
    if "\0" in text:
        raise DocumentError(f"{path} has NUL characters, so it is not UTF-8 text: save it again as UTF-8")
    return _HYPHENATED.sub("", text)


_READERS: dict[str, Callable[[Path, bool], Document]] = {
    ".txt": lambda path, own_lines: finished(_plain(path), own_lines=own_lines),
    ".md": lambda path, own_lines: read_markdown(_plain(path), own_lines=own_lines),
    ".docx": lambda path, own_lines: read_word(path, str(path), own_lines=own_lines),
}


def is_document(path: Path) -> bool:
    return path.suffix.lower() in _READERS


def read_document(path: Path, *, may_be_masked: bool = False, own_lines: bool = False) -> Document:
    """Each paragraph is one line, except where masking needs to see that a link or an email wraps.

    With `own_lines`, no lines are joined.
    """
    if not is_document(path):
        raise DocumentError(f"{path} is not a .txt, .md or .docx file: save it again as one")
    try:
        text, remarks = _READERS[path.suffix.lower()](path, own_lines)
    except Refused as error:
        raise Refused(error.line, error.reason, path) from None
    except OSError as error:
        raise DocumentError(f"cannot read {path}: {error.strerror}") from None
    return Document(text if may_be_masked or own_lines else unwrap(text), remarks)


def files_under(folder: Path) -> Iterator[Path]:
    """Every file below `folder` in order of name, but for hidden ones and Word's lock files."""
    for path in sorted(folder.iterdir()):
        if not path.name.startswith((".", "~$")):
            yield from files_under(path) if path.is_dir() else [path]
