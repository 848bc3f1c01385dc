"""The rows of a spreadsheet of prompts. Which cells are sent to the firms is never guessed."""

import csv
import io
import re
from collections.abc import Iterator
from itertools import islice
from typing import NamedTuple

from enbanc.cli.sheets import SheetError
from enbanc.client import prompts

FENCE = re.compile(r"^[ \t]*(?:`{3,}|~{3,})[ \t]*[\w+-]*[ \t]*$", re.MULTILINE)
"""A line that opens or closes a block of Markdown, as around a list that was copied from a chat."""
TABLE_RULE = re.compile(r"^(?=.*\|)(?=.*-)[ \t|:-]+$", re.MULTILINE)
"""The line under the header of a table of Markdown."""

_ONE_COLUMN = "\x1f"
_DELIMITERS = _ONE_COLUMN + ",;\t|"
_IN_PROSE = ",;"
_COLUMNS = {"prompt": "prompt", "prompts": "prompt", "id": "id", "custom_id": "id", "matter": "matter"}
_SEPARATOR = re.compile(r"\t|\||;\S|,[^\s\d\"'\u2019\u201d]|\D,\d|,\"\w")
"""One that prose does not have."""
_MAKE_WHOLE = (
    "put a text that has a line break in quotes, give each row its empty cells too, "
    "and delete any line that is no row"
)
_HEADER_WITHIN = 100
"""Rows."""


class _Record(NamedTuple):
    line: int
    """Where it starts."""
    cells: list[str]
    source: str


class Header(NamedTuple):
    line: int
    titles: list[str]
    delimiter: str
    is_spaced: bool
    """Whether a space follows its commas or semicolons, as in prose."""

    @property
    def columns(self) -> list[str]:
        """Each title's meaning, or "" if it has none."""
        return [_COLUMNS.get(title.lower(), "") for title in self.titles]

    @property
    def fit(self) -> tuple[int, bool]:
        return len(set(self.columns) - {""}), "prompt" in map(str.lower, self.titles)

    @property
    def may_be_a_heading(self) -> bool:
        """It has only "Prompts" to show for it, which is not enough to choose among columns."""
        return self.fit == (1, False)


def possible_headers(text: str) -> Iterator[Header]:
    """The rows with a title for the prompts, by any delimiter. Some may be sentences."""
    for delimiter in _DELIMITERS:
        for line, cells, source in _first_records(text, delimiter):
            is_spaced = delimiter in _IN_PROSE and f"{delimiter} " in re.sub('"[^"]*"', "", source)
            if "prompt" in (header := Header(line, cells, delimiter, is_spaced)).columns:
                yield header


def header_of(text: str) -> Header | None:
    """The row that has most of the known titles, among those with one for the prompts."""
    found: dict[tuple[str, ...], Header] = {}
    for header in possible_headers(text):
        if header.fit[0] > 1 or not (header.is_spaced and " " in "".join(header.titles)):
            name = tuple(title.lower() for title in header.titles if title)
            found[name] = min(found.get(name, header), header, key=lambda each: each.line)
    fit = max((each.fit for each in found.values()), default=None)
    if len(best := sorted(each for each in found.values() if each.fit == fit)) > 1:
        raise SheetError(f"lines {best[0].line} and {best[1].line}: either may be the header; delete one")
    return next(iter(best), None)


def rows_under(header: Header, text: str) -> Iterator[tuple[int, dict[str, str]]]:
    """Each row's line, and its cells by their columns' meanings."""
    titled, fence = [at for at, title in enumerate(header.titles) if title], 0
    lines = list(io.StringIO(text, newline=""))
    has_rows = is_packed = False  # The last says whether any row has stood right under another.
    for line, cells, source in _records(text, header.delimiter, header.line, strict=True):
        if not any(cells) or cells == header.titles or TABLE_RULE.fullmatch(source.strip()):
            continue
        if fence:
            raise SheetError(f"line {fence}: a Markdown fence; delete it, and any text that is no prompt")
        if FENCE.fullmatch("".join(cells)):
            fence = line
            continue
        if "prompt" in header._replace(titles=cells).columns:
            raise SheetError(f"line {line} is another header; give each table a file of its own")
        if header.may_be_a_heading and sum(map(bool, cells)) > 1:
            raise SheetError(f'line {header.line} may be a heading; call the column of prompts "prompt"')
        is_bare = header.delimiter == _ONE_COLUMN and not source.lstrip().startswith('"')
        is_wider = len(cells) > len(header.titles) or any(cells[titled[-1] + 1 :])
        if is_wider or (is_bare and _SEPARATOR.search(source.strip())):
            fix = "put the prompt in quotes, or give each column a title"
            raise SheetError(f"line {line}: more cells than titles; {fix}")
        if cut := _cut_cell(header, source):
            raise SheetError(f'line {line}: {cut} may go on after its "{header.delimiter}"; put it in quotes')
        if len(cells) < len(header.titles):  # Nothing shows which it lacks, or which cell is the prompt.
            counts = f"{len(cells)} of {len(header.titles)}"
            raise SheetError(f"line {line}: fewer cells than titles ({counts}); {_MAKE_WHOLE}")
        if lines[line - 2].strip():
            is_packed = has_rows
        elif is_bare and is_packed:  # as a chat's last words do
            fix = "delete any text that is no prompt, or the blank line above it"
            raise SheetError(f"line {line} stands apart from the prompts; {fix}")
        has_rows = True
        yield line, dict(zip(header.columns, cells, strict=True))


def _cut_cell(header: Header, source: str) -> str:
    """The cell whose end may be the comma of a sentence or a name, since a space follows.

    Under a header that is itself so spaced, only the words after the prompt can show it.
    """
    if (mark := header.delimiter) not in _IN_PROSE:
        return ""
    typed = re.sub(f'(^|{mark}) *"(?:[^"]|"")*"', r"\1", source).split(mark)  # A quoted cell is empty here.
    for column, cell, after in zip(header.columns, typed, typed[1:], strict=False):
        words = after.split()
        if not (cell.strip() and words and after[0].isspace()):
            continue
        if not header.is_spaced or (column == "prompt" and (len(words) > 1 or words[0][0].islower())):
            return f"the {column or 'text'}"
    return ""


def _first_records(text: str, delimiter: str) -> Iterator[_Record]:
    """As far as they can be read with this delimiter, which may be the wrong one."""
    try:
        yield from islice(_records(text, delimiter), _HEADER_WITHIN)
    except SheetError:
        return


def _records(text: str, delimiter: str, first: int = 1, *, strict: bool = False) -> Iterator[_Record]:
    lines, read = list(io.StringIO(text, newline=""))[first - 1 :], 0
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=strict)
    try:
        for cells in reader:
            source = "".join(lines[read : reader.line_num])
            yield _Record(first + read, [prompts.tidy(cell).strip() for cell in cells], source)
            read = reader.line_num
    except csv.Error:
        problem = "a quote is not closed, or has text after it, or the cell is too long"
        raise SheetError(f"line {first + read}: {problem}; save it again from a spreadsheet") from None
