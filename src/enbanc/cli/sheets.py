"""Lists of people, as spreadsheets save and open them."""

import csv
import io
import unicodedata
from collections.abc import Iterator
from pathlib import Path

from enbanc.errors import Explained

_COLUMNS = ("name", "firm")
_DELIMITERS = ",;\t|"
_Rows = list[tuple[int, list[str]]]


class SheetError(Explained):
    """The message names the file, the line and the fix."""


def read_people(path: Path) -> list[tuple[str, str]]:
    """Each distinct (name, firm) under the header row. Titles above it and other columns are skipped."""
    try:
        text = path.read_bytes().decode("utf-8-sig")
    except UnicodeDecodeError:
        text = "\0"
    if "\0" in text:
        raise SheetError(f'{path} is not UTF-8 text; in the spreadsheet, save it as "CSV UTF-8"')
    for delimiter in _DELIMITERS:
        rows = _rows(path, text, delimiter)
        for at, (_, row) in enumerate(rows):
            header = [cell.casefold() for cell in row]
            if all(column in header for column in _COLUMNS):
                return list(dict.fromkeys(_people(path, header, rows[at + 1 :])))
    raise SheetError(f'{path} has no header row; it needs one with the columns "name" and "firm"')


def inert(cell: str) -> str:
    """A cell that no spreadsheet will run as a formula."""
    return f"'{cell}" if cell.startswith(("=", "+", "-", "@")) else cell


def _rows(path: Path, text: str, delimiter: str) -> _Rows:
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True)
    try:
        return [(reader.line_num, [_tidy(cell) for cell in row]) for row in reader]
    except csv.Error as error:
        raise SheetError(f"{path}, line {reader.line_num}: {error}; look for an unclosed quote") from None


def _tidy(cell: str) -> str:
    return unicodedata.normalize("NFC", cell).replace("\xa0", " ").strip()


def _people(path: Path, header: list[str], rows: _Rows) -> Iterator[tuple[str, str]]:
    for column in _COLUMNS:
        if header.count(column) > 1:
            raise SheetError(f'{path} has two columns called "{column}"; rename one')
    width = max(at for at, title in enumerate(header) if title) + 1
    for line, row in rows:
        if not any(row) or [cell.casefold() for cell in row] == header:
            continue
        if any(row[width:]):
            raise SheetError(
                f"{path}, line {line}: more cells than titles; put a name with a comma in quotes"
            )
        name, firm = cells = [(row + [""] * width)[header.index(column)] for column in _COLUMNS]
        for column, cell in zip(_COLUMNS, cells, strict=True):
            if not cell:
                raise SheetError(f"{path}, line {line}: the {column} is empty; fill it in or delete the line")
            if len(cell) > 200 or any(unicodedata.category(character) == "Cc" for character in cell):
                raise SheetError(
                    f"{path}, line {line}: the {column} has a line break, a tab or a control character, "
                    f"or is over 200 characters long"
                )
        yield name, firm
