"""Lists of people, as spreadsheets save and open them."""

import csv
import hashlib
import io
import json
import re
import unicodedata
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from enbanc.domain.people import fold
from enbanc.domain.prompts import tidy
from enbanc.errors import Explained

_NEEDED = ("name", "firm")
_EMAIL = re.compile(r"(work )?(e[- ]?)?mail([- _]?address)?")
_DELIMITERS = ",;\t|"
_END = "\uffff"
"""Added as a last line. A quote that is never closed swallows it."""


class SheetError(Explained):
    """The message names the file, the line and the fix."""


class Person(NamedTuple):
    name: str
    firm: str
    email: str = ""

    @property
    def by_name(self) -> tuple[str, str]:
        return fold(self.firm), fold(self.name)

    @property
    def by_email(self) -> tuple[str, str] | None:
        return (fold(self.firm), fold(self.email)) if self.email else None

    @property
    def id(self) -> str:
        """The same in every run, so that one which cannot see an earlier one's users yet makes no others."""
        return hashlib.sha256(
            json.dumps([bool(self.email), self.by_email or self.by_name]).encode()
        ).hexdigest()


class _Row(NamedTuple):
    line: int
    """Where it starts."""
    cells: list[str]


def read_people(path: Path) -> list[Person]:
    """Each distinct person under the header row. Titles above it and other columns are skipped."""
    try:
        text = path.read_bytes().decode("utf-8-sig")
    except UnicodeDecodeError:
        text = "\0"
    if "\0" in text:
        raise SheetError(f'{path} is not UTF-8 text; in the spreadsheet, save it as "CSV UTF-8"')
    try:
        for delimiter in _DELIMITERS:
            *rows, end = _rows(f"{text}\n{_END}", delimiter)
            for at, row in enumerate(rows):
                if set(_NEEDED) <= set(header := _titles(row)):
                    _check_quotes(header, rows[at + 1 :], end, delimiter)
                    return _distinct(_people(header, rows[at + 1 :]))
    except SheetError as error:
        raise SheetError(f"{path}, {error}") from None
    raise SheetError(f'{path} has no header row; it needs one with the columns "name" and "firm"')


def inert(cell: str) -> str:
    """A cell that no spreadsheet will run as a formula."""
    return f"'{cell}" if cell.startswith(("=", "+", "-", "@")) else cell


def _rows(text: str, delimiter: str) -> Iterator[_Row]:
    reader, line = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True), 1
    try:
        for cells in reader:
            yield _Row(line, [re.sub(r"[^\S\t\n]+", " ", tidy(cell)).strip() for cell in cells])
            line = reader.line_num + 1
    except csv.Error as error:
        raise SheetError(f"line {line}: {error}; look for an unclosed quote") from None


def _titles(row: _Row) -> list[str]:
    return ["email" if _EMAIL.fullmatch(title) else title for title in map(fold, row.cells)]


def _check_quotes(header: list[str], rows: list[_Row], end: _Row, delimiter: str) -> None:
    """An unclosed quote runs on to the end of the file or to the next quote, and hides the rows between."""
    at = header.index("firm")
    firms = {fold(row.cells[at]) for row in rows if len(row.cells) > at} - {""}

    def is_row(line: str) -> bool:
        cells = line.split(delimiter)
        return len(cells) == len(header) or (len(cells) > max(at, 1) and fold(cells[at]) in firms)

    suspects = [row for row in rows if any(is_row(x) for cell in row.cells for x in cell.split("\n")[1:])]
    if suspects or end.cells != [_END]:
        line = [*suspects, end][0].line
        raise SheetError(
            f"line {line}: an unclosed quote puts a line break and later rows in a cell; close it"
        )


def _people(header: list[str], rows: list[_Row]) -> Iterator[tuple[Person, _Row]]:
    for column in Person._fields:
        if header.count(column) > 1:
            raise SheetError(f'the header has two columns called "{column}"; rename one')
    width = max(at for at, title in enumerate(header) if title) + 1
    for row in rows:
        if not any(row.cells) or _titles(row) == header:
            continue
        if any(row.cells[width:]):
            raise SheetError(f"line {row.line}: more cells than titles; put a name with a comma in quotes")
        cells = dict(zip(header, row.cells, strict=False))
        person = Person(*(cells.get(column, "") for column in Person._fields))
        for column, cell in person._asdict().items():
            if not cell and column in _NEEDED:
                raise SheetError(f"line {row.line}: the {column} is empty; fill it in or delete the line")
            if len(cell) > 200 or any(unicodedata.category(character) == "Cc" for character in cell):
                raise SheetError(
                    f"line {row.line}: the {column} has a line break, a tab or a control character, "
                    f"or is over 200 characters long"
                )
        yield person, row


def _distinct(found: Iterable[tuple[Person, _Row]]) -> list[Person]:
    """An email identifies a person within a firm. Without one her name does, if the rows agree."""
    people: dict[tuple[str, str], tuple[Person, _Row]] = {}
    first_called: dict[tuple[str, str], tuple[Person, _Row]] = {}
    for person, row in found:
        earlier, where = people.setdefault(person.by_email or person.by_name, (person, row))
        if earlier.by_name != person.by_name:
            raise SheetError(f"lines {where.line} and {row.line}: two names share an email; correct one")
        earlier, where = first_called.setdefault(person.by_name, (person, row))
        if not (earlier.email and person.email) and _said(where) != _said(row):
            raise SheetError(
                f"lines {where.line} and {row.line}: {person.name} may be one person or two; "
                'delete a line, or give each her own address in a column "email"'
            )
    return [person for person, _ in people.values()]


def _said(row: _Row) -> list[str]:
    return [fold(cell) for cell in row.cells if cell]
