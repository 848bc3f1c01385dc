"""Reads a firm's own documents as plain paragraphs."""

import html
import re
import unicodedata
import zipfile
from collections.abc import Callable, Iterator
from pathlib import Path

import docx
from docx.opc.exceptions import OpcError
from docx.oxml.ns import qn
from markdown_it import MarkdownIt

from enbanc.models.card import ModelError
from enbanc.models.corpus import unwrap

_LEFT_OUT = ".//w:del | .//w:moveFrom | .//w:txbxContent"
_HTML_MARKUP = re.compile(r"<!--.*?-->|<[^<>]*>", re.DOTALL)


def _plain(path: Path) -> str:
    try:
        text = path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError:
        raise ModelError(f"{path} is not UTF-8 text: save it again as UTF-8") from None
    if "\0" in text:
        raise ModelError(f"{path} has NUL characters, so it is not UTF-8 text: save it again as UTF-8")
    return text


def _markdown(path: Path) -> str:
    """The text without its mark-up. The numbers of a list stay, as they number clauses."""
    parts = []
    for block in MarkdownIt().enable("table").parse(_plain(path)):
        if block.type == "list_item_open" and block.info:
            parts.append(f"{block.info}{block.markup} ")
        elif block.type in ("fence", "code_block"):
            parts += [block.content, "\n\n"]
        elif block.type == "html_block":
            parts += [html.unescape(_HTML_MARKUP.sub("", block.content)), "\n\n"]
        elif block.children:
            spans = (span for span in block.children if span.type not in ("html_inline", "image"))
            parts += [*(" " if span.type.endswith("break") else span.content for span in spans), "\n\n"]
    return "".join(parts)


def _word(path: Path) -> str:
    """The body, tables included, as it reads with all tracked changes accepted."""
    try:
        body = docx.Document(str(path)).element.body
    except (OpcError, zipfile.BadZipFile, KeyError, ValueError, SyntaxError):
        raise ModelError(
            f"{path} is not a Word document, or has a password: save it again as .docx"
        ) from None
    for element in body.xpath(_LEFT_OUT):
        element.getparent().remove(element)
    paragraphs = (paragraph.iter(qn("w:r")) for paragraph in body.iter(qn("w:p")))
    return "\n\n".join("".join(run.text for run in runs) for runs in paragraphs)


_READERS: dict[str, Callable[[Path], str]] = {".txt": _plain, ".md": _markdown, ".docx": _word}


def is_document(path: Path) -> bool:
    return path.suffix.lower() in _READERS


def read_document(path: Path) -> str:
    try:
        return unwrap(unicodedata.normalize("NFC", _READERS[path.suffix.lower()](path)))
    except OSError as error:
        raise ModelError(f"cannot read {path}: {error.strerror}") from None


def files_under(folder: Path) -> Iterator[Path]:
    """Every file below `folder` in order of name, but for hidden ones and Word's lock files."""
    for path in sorted(folder.iterdir()):
        if not path.name.startswith((".", "~$")):
            yield from files_under(path) if path.is_dir() else [path]
