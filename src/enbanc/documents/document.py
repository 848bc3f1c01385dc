"""What every reader returns: the text, and how it differs from what its author sees."""

import re
from collections.abc import Collection
from enum import Enum
from typing import NamedTuple

from enbanc.domain.prompts import tidy
from enbanc.errors import Explained

_BLANK_LINES = re.compile(r"\n\s*\n")
_GAP = "\x1e"
"""White space that stands for text that is left out, though it takes up room."""
_NEEDLESS_GAP = re.compile(
    rf"(?<=[_(\[\u201c\u2018]){_GAP}+|(?<!{_GAP}){_GAP}++(?=_|[.,;:!?)\]'\u2019\u201d](?!\w)|['\u2019]s\b)"
)
_ADDRESS = re.compile(r"@|https?:|://|www\.|\w\.[a-z]{2}", re.IGNORECASE)
_AT = re.compile("@")
UNKNOWN = "\ufffd"
"""Stands where something is shown that could not be read, so that the words around it do not close up."""


class DocumentError(Explained):
    """A file cannot be read. The message says how to save it so that it can."""


class Refused(DocumentError):
    """Markdown that is outside the subset which is read."""

    def __init__(self, line: int, reason: str, file: object = "") -> None:
        super().__init__(f"{file}, line {line}: {reason}")
        self.line, self.reason = line, reason


class Remark(Enum):
    """Those that are likeliest to change a clause's meaning come first."""

    UNENDED_FIELD = "A field is damaged, and all the text after it is left out."
    SYMBOL = f"Symbols of an unknown font are replaced by {UNKNOWN}."
    FIELD = f"Fields whose value is not saved in the file are replaced by {UNKNOWN}."
    NUMERALS = "Numbers in an unsupported style are given as 1, 2, 3."
    INSERTED_FILE = "Text that is inserted from another file is left out."
    FIGURE = "Struck-out words stand between digits, so check that those read as one figure or two."
    FAINT = (
        "Text is read that may be invisible: that depends on a shadow, outline, picture or unusual colour."
    )
    RESTART = "A numbering value is set for several levels at once, so check the clause numbers after it."
    FRONT_MATTER = "The block between the first two rules is taken for settings, and left out."
    DEFINITION = "Lines such as `[Name]: word` are taken for the addresses of links, and left out."
    CHANGES = "Tracked changes are read as accepted."
    STRUCK = "Struck-out text is left out."
    HIDDEN = "Hidden text is left out."
    WHITE = "White text with no shading behind it is left out."
    BLACKED_OUT = "Text that is blacked out, or has the colour of what lies behind it, is left out."
    PICTURE = "Pictures, charts, drawings and embedded objects are left out."
    COMMENT = "Comments are left out."
    HEADER = "Headers and footers are left out."
    TABLE = "Tables are read cell by cell, without their columns."
    TEXT_BOX = "Text boxes follow the paragraph to which they are anchored."
    NOTE = "Footnotes and endnotes follow the text."


class Document(NamedTuple):
    text: str
    remarks: list[str]
    """Sentences for whoever uses the text, on what was left out or rearranged."""


def gap(unseen: Remark) -> str:
    """What keeps apart the neighbours of text that is left out, though it takes up room."""
    return " " if unseen is Remark.BLACKED_OUT else _GAP


def finished(text: str, remarks: Collection[Remark] = (), *, own_lines: bool = False) -> Document:
    paragraphs = map(_lined if own_lines else _joined, _BLANK_LINES.split(tidy(_NEEDLESS_GAP.sub("", text))))
    return Document("\n\n".join(filter(None, paragraphs)), [each.value for each in Remark if each in remarks])


def _lined(paragraph: str) -> str:
    """A tab between words stays, since it may part columns."""
    lines = ([" ".join(cell.split()) for cell in line.split("\t")] for line in paragraph.split("\n"))
    return "\n".join("\t".join(filter(None, cells)) for cells in lines if any(cells))


def _joined(paragraph: str) -> str:
    """A line break stays where it may lie inside a link or an email, since masking follows no space."""
    lines = list(filter(None, map(str.split, paragraph.split("\n"))))
    after = _runs_on(lines, _ADDRESS)[:-1]
    before = _runs_on([words[::-1] for words in reversed(lines)], _AT)[::-1][1:]
    joints = ["", *("\n" if any(kept) else " " for kept in zip(after, before, strict=True))]
    return "".join(joint + " ".join(words) for joint, words in zip(joints, lines, strict=False))


def _runs_on(lines: list[list[str]], sign: re.Pattern[str]) -> list[bool]:
    """Whether each line's last word has the sign, or is all of its line and follows one that runs on."""
    found = [False]
    for line in lines:
        words = [word for word in line if word.strip(">")] or line
        found.append(bool(sign.search(words[-1])) or (found[-1] and len(words) == 1))
    return found[1:]


def unwrap(text: str) -> str:
    """Join hard-wrapped lines, and keep one blank line between paragraphs."""
    paragraphs = (" ".join(paragraph.split()) for paragraph in _BLANK_LINES.split(text))
    return "\n\n".join(filter(None, paragraphs))
