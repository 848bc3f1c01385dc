"""The prompts of a batch, as people keep them: a spreadsheet, a document, or a folder of documents."""

import re
from collections.abc import Callable, Collection, Iterator
from enum import StrEnum
from pathlib import Path
from typing import NamedTuple

from enbanc.cli.prompt_sheets import FENCE, TABLE_RULE, Header, header_of, possible_headers, rows_under
from enbanc.cli.sheets import SheetError
from enbanc.client import prompts
from enbanc.errors import Explained

Note = Callable[[str], None]
"""Told of what is in a file and is not used."""

FORMATTED = (".md", ".docx")
_SHEETS = (".csv", ".tsv")
_TAB = re.compile(r"\S *\t+ *\S")
_ALIGNED = re.compile(
    r"[^\s.)] {3,}\S|\S  +prompts?(?:  | ?$)|^ *prompts?  +\S", re.IGNORECASE | re.MULTILINE
)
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


def read_prompts(
    path: Path, split: Split | None, note: Note, but: Collection[Path] = ()
) -> list[NamedPrompt]:
    """Of a folder it reads every file `but` these."""
    if path.is_dir():
        from enbanc.documents import files_under  # It takes longer to import than the rest of the command.

        skipped = {each.resolve() for each in but}
        files = (each for each in files_under(path) if each.resolve() not in skipped)
        found = [NamedPrompt(str(each.relative_to(path)), _whole(each, note)) for each in files]
    elif path.suffix.lower() in (*_SHEETS, ".txt"):
        try:
            found = _plain(path, split, note)
        except SheetError as error:
            raise PromptFileError(f"{path}, {error}") from None
    elif path.suffix.lower() in FORMATTED:
        found = _formatted(path, split, note)
    else:
        kinds = ".jsonl, .csv, .tsv, .txt, .md or .docx"
        raise PromptFileError(f'{path} is not a folder or a {kinds} file; save a spreadsheet as "CSV UTF-8"')
    if not found:
        raise PromptFileError(f"{path} has no prompts")
    return found


def as_seen(path: Path, note: Note) -> str:
    """A document's paragraphs, without what its reader does not see."""
    from enbanc.documents import read_document

    text, remarks = read_document(path, may_be_masked=True)
    for remark in remarks:
        note(f"{path}: {remark}")
    return text


def _whole(path: Path, note: Note) -> str:
    if path.suffix.lower() == ".txt":  # As a document, its lines would be joined.
        return prompts.tidy(prompts.decode(path.read_bytes(), str(path))).strip()
    return as_seen(path, note)


def _plain(path: Path, split: Split | None, note: Note) -> list[NamedPrompt]:
    """Excel saves a sheet with tabs as a .txt file."""
    text, is_sheet = prompts.decode(path.read_bytes(), str(path)), path.suffix.lower() in _SHEETS
    if (is_sheet or not split) and (header := header_of(text)):
        if not is_sheet and len(header.titles) == 1:
            _require_one_a_line(path, text, header)
        return list(_sheet(path, text, header, note))
    if is_sheet:
        raise PromptFileError(f'{path} has no header row; it needs one with a column "prompt"')
    text = _unfenced(prompts.tidy(text))
    if not split:
        _require_no_columns(path, text)
    lines, paragraphs = _parts(text.split("\n")), _parts(_BLANK_LINES.split(text))
    return _numbered(path, lines, paragraphs, split or (Split.LINES if len(paragraphs) == 1 else None))


def _require_one_a_line(path: Path, text: str, header: Header) -> None:
    """A lone title may be the heading of paragraphs whose lines are wrapped."""
    below = re.sub('"[^"]*"', "quoted", "\n".join(text.splitlines()[header.line :]))
    if 1 < len(_parts(_BLANK_LINES.split(below))) < len(_parts(below.split("\n"))):
        raise PromptFileError(
            f"{path}: the prompts may be lines or paragraphs; delete the heading, and say which with --split"
        )


def _require_no_columns(path: Path, text: str, *, has_table: bool = False) -> None:
    signs = {
        "a table": has_table or TABLE_RULE.search(text),
        "tabs": _TAB.search(text),
        "columns that are lined up with spaces": _ALIGNED.search(text),
        "a header row": any(len(each.titles) > 1 for each in possible_headers(text)),
    }
    for sign in filter(signs.get, signs):
        raise PromptFileError(
            f'{path} has {sign}; if one column has the prompts, title it "prompt" and save it as a sheet, '
            "or else add --split lines or --split paragraphs to send all of it"
        )


def _unfenced(text: str) -> str:
    """Without a fence that is around all of it."""
    match [part.strip() for part in FENCE.split(text)]:
        case ["", inside, ""]:
            return inside
    return text


def _formatted(path: Path, split: Split | None, note: Note) -> list[NamedPrompt]:
    from enbanc.documents import read_document
    from enbanc.documents.document import Remark

    text, remarks = read_document(path, own_lines=True)
    if not split:
        _require_no_columns(path, text, has_table=Remark.TABLE.value in remarks)
        if path.suffix.lower() == ".md" and FENCE.search(_unfenced(path.read_text(encoding="utf-8-sig"))):
            raise PromptFileError(
                f"{path} has text outside a Markdown fence; delete it, or add --split to send all of it"
            )
    lines = _parts(text.replace("\t", " ").split("\n"))
    return _numbered(path, lines, _parts(_BLANK_LINES.split(as_seen(path, note))), split)


def _parts(texts: list[str]) -> list[str]:
    return [each.strip() for each in texts if each.strip()]


def _numbered(path: Path, lines: list[str], paragraphs: list[str], split: Split | None) -> list[NamedPrompt]:
    if split is None and len(paragraphs) < len(lines):
        raise PromptFileError(
            f"{path} may be {len(lines):,} prompts, one a line, or {len(paragraphs):,} between blank lines; "
            "say which with --split lines or --split paragraphs"
        )
    texts = paragraphs if split is Split.PARAGRAPHS else lines
    for number, text in enumerate(texts, 1):
        if len(FENCE.findall(text)) % 2:
            raise PromptFileError(
                f"{path}: prompt {number} has a Markdown fence; delete it, and any text that is no prompt"
            )
    return [NamedPrompt(str(number), text) for number, text in enumerate(texts, 1)]


def _sheet(path: Path, text: str, header: Header, note: Note) -> Iterator[NamedPrompt]:
    """A row with no id is named by its place among the prompts."""
    columns, seen = header.columns, dict[str, int]()
    if header.line > 1:
        note(f"{path}: line {header.line} is the header, and those above it are not used")
    for title, column in zip(header.titles, columns, strict=True):
        if title.lower() in ("mask", "hide"):
            raise PromptFileError(f'{path}: a column "{title}" masks nothing; delete it, and use --mask')
        if column and columns.count(column) > 1:
            raise PromptFileError(f'{path} has two columns for "{column}"; rename one')
        if title and not column:
            note(f'{path}: the column "{" ".join(title.split())}" is not used')
    for line, row in rows_under(header, text):
        if not row["prompt"]:
            raise SheetError(f"line {line}: the prompt is empty; fill it in or delete the line")
        name = row.get("id") or str(len(seen) + 1)
        if seen.setdefault(name, line) != line:
            raise SheetError(f'lines {seen[name]} and {line}: both have the id "{name}"; change one')
        yield NamedPrompt(name, row["prompt"], row.get("matter", ""))
