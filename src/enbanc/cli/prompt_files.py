"""The prompts of a batch, as people keep them: a spreadsheet, a document, or a folder of documents."""

import csv
import io
import re
from collections.abc import Callable, Iterator
from enum import StrEnum
from pathlib import Path
from typing import NamedTuple

from enbanc.client import prompts
from enbanc.errors import Explained

Note = Callable[[str], None]
"""Told of what is in a file and is not used."""

_SHEETS = (".csv", ".tsv")
_ONE_COLUMN = "\x1f"
_DELIMITERS = _ONE_COLUMN + ",;\t|"
_COLUMNS = {"prompt": "prompt", "prompts": "prompt", "id": "id", "custom_id": "id", "matter": "matter"}
_BLANK_LINES = re.compile(r"\n\s*\n")


class PromptFileError(Explained):
    """The message names the file, the line and the fix."""


class Split(StrEnum):
    LINES = "lines"
    PARAGRAPHS = "paragraphs"


class NamedPrompt(NamedTuple):
    id: str
    text: str
    matter: str = ""


def read_prompts(path: Path, split: Split | None, note: Note) -> list[NamedPrompt]:
    if path.is_dir():
        from enbanc.documents import files_under  # It takes longer to import than the rest of the command.

        found = [
            NamedPrompt(str(each.relative_to(path)), _document(each, note)) for each in files_under(path)
        ]
    elif path.suffix.lower() in _SHEETS:
        found = list(_sheet(path, note))
    elif path.suffix.lower() in (".txt", ".md", ".docx"):
        texts = _split(path, _document(path, note), split)
        found = [NamedPrompt(str(number), text) for number, text in enumerate(texts, 1)]
    else:
        kinds = ".jsonl, .csv, .tsv, .txt, .md or .docx"
        raise PromptFileError(f'{path} is not a folder or a {kinds} file; save a spreadsheet as "CSV UTF-8"')
    if not found:
        raise PromptFileError(f"{path} has no prompts")
    return found


def _document(path: Path, note: Note) -> str:
    from enbanc.documents import read_document

    if path.suffix.lower() == ".txt":  # As a document, its lines would be joined.
        return prompts.tidy(prompts.decode(path.read_bytes(), str(path))).strip()
    text, remarks = read_document(path, may_be_masked=True)
    for remark in remarks:
        note(f"{path}: {remark}")
    return text


def _split(path: Path, text: str, split: Split | None) -> list[str]:
    lines, paragraphs = (
        [each.strip() for each in parts if each.strip()]
        for parts in (text.split("\n"), _BLANK_LINES.split(text))
    )
    if split is None and 1 < len(paragraphs) < len(lines):
        raise PromptFileError(
            f"{path} may be {len(lines):,} prompts, one a line, or {len(paragraphs):,} between blank lines; "
            "say which with --split lines or --split paragraphs"
        )
    return paragraphs if split is Split.PARAGRAPHS else lines


def _sheet(path: Path, note: Note) -> Iterator[NamedPrompt]:
    """A row with no id is named by its place among the prompts."""
    rows = _rows(path)
    titles = next(rows)[1]
    columns = [_column(title) for title in titles]
    for title, column in zip(titles, columns, strict=True):
        if title.lower() in ("mask", "hide"):
            raise PromptFileError(f'{path}: a column "{title}" masks nothing; delete it, and use --mask')
        if column and columns.count(column) > 1:
            raise PromptFileError(f'{path} has two columns for "{column}"; rename one')
        if title and not column:
            note(f'{path}: the column "{title}" is not used')
    width, seen = max(at for at, title in enumerate(titles) if title) + 1, dict[str, int]()
    for line, cells in rows:
        if not any(cells) or cells == titles:
            continue
        if any(cells[width:]):
            raise PromptFileError(f"{path}, line {line}: more cells than titles; put the prompt in quotes")
        row = dict(zip(columns, cells, strict=False))
        if not row.get("prompt"):
            raise PromptFileError(f"{path}, line {line}: the prompt is empty; fill it in or delete the line")
        name = row.get("id") or str(len(seen) + 1)
        if seen.setdefault(name, line) != line:
            raise PromptFileError(
                f'{path}, lines {seen[name]} and {line}: both have the id "{name}"; change one'
            )
        yield NamedPrompt(name, row["prompt"], row.get("matter", ""))


def _column(title: str) -> str:
    return _COLUMNS.get(prompts.tidy(title).strip(' \t"').lower(), "")


def _rows(path: Path) -> Iterator[tuple[int, list[str]]]:
    """From the header on, each with the line where it starts. The header shows the delimiter."""
    lines = list(io.StringIO(prompts.decode(path.read_bytes(), str(path)), newline=""))
    headers = (
        (at, delimiter)
        for at, line in enumerate(lines)
        for delimiter in _DELIMITERS
        if "prompt" in map(_column, line.split(delimiter))
    )
    if (header := next(headers, None)) is None:
        raise PromptFileError(f'{path} has no header row; it needs one with a column "prompt"')
    above, delimiter = header
    reader, line = (
        csv.reader(lines[above:], delimiter=delimiter, skipinitialspace=True, strict=True),
        above + 1,
    )
    try:
        for cells in reader:
            yield line, [prompts.tidy(cell).strip() for cell in cells]
            line = above + reader.line_num + 1
    except csv.Error:
        problem = "a quote is not closed, or has text after it, or the cell is too long"
        raise PromptFileError(f"{path}, line {line}: {problem}; save it again from a spreadsheet") from None
