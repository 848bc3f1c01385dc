"""The text that Word shows for a file, with all tracked changes accepted. The format is ECMA-376's."""

import zipfile
import zlib
from pathlib import Path
from typing import BinaryIO

from enbanc.documents.document import Document, DocumentError, Remark, finished
from enbanc.documents.word.notes import Notes
from enbanc.documents.word.numbering import Lists
from enbanc.documents.word.package import Package
from enbanc.documents.word.story import PARAGRAPH, Story
from enbanc.documents.word.styles import Styles
from enbanc.documents.word.theme import Theme

_CONTENT = {"t", "sym", "drawing", "pict", "object"}
_CHANGES = {"ins", "del", "moveFrom", "moveTo", "cellIns", "cellDel"}


def read_word(file: Path | BinaryIO, name: str, *, own_lines: bool = False) -> Document:
    """`name` is what an error calls the file."""
    try:
        with zipfile.ZipFile(file) as archive:
            return _read(Package(archive), own_lines)
    except (zipfile.BadZipFile, zlib.error, EOFError, KeyError, RuntimeError, SyntaxError, ValueError):
        raise DocumentError(
            f"{name} is not a Word document, or has a password: save it again as .docx"
        ) from None


def _read(package: Package, own_lines: bool) -> Document:
    remarks: set[Remark] = set()
    theme = Theme(package.related("theme"), package.related("settings"))
    styles = Styles(package.related("styles"), package.main.find("background"), theme)
    lists, notes = Lists(package.related("numbering"), styles), Notes(package, remarks)

    def story() -> Story:
        return Story(styles, lists, notes, remarks)

    parts = [story().read(package.body)]
    for cited in notes.cited.values():
        if cited:
            remarks.add(Remark.NOTE)
            reader = story()
            parts += [reader.read(note, mark) for note, mark in list(cited)]
    read = [package.body, *(note for cited in notes.cited.values() for note, _ in cited)]
    if any(element.tag in _CHANGES for part in read for element in part.iter()):
        remarks.add(Remark.CHANGES)
    if any(element.tag in _CONTENT for margin in package.margins() for element in margin.iter()):
        remarks.add(Remark.HEADER)
    return finished(PARAGRAPH.join(parts), remarks, own_lines=own_lines)
