"""A session as a Word document: the clause, then a note on where it came from."""

import io
import re
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime

import docx
from docx.document import Document
from docx.enum.text import WD_COLOR_INDEX
from docx.shared import Inches, Pt, RGBColor

from enbanc.domain.session import Session
from enbanc.gateway.page.paragraphs import add_paragraphs, write
from enbanc.gateway.page.passages import Passages
from enbanc.gateway.page.redline import Piece, Redline

CONTENT_TYPE = "application/vnd.openxmlformats-officedocument.wordprocessingml.document"

_NOT_XML = re.compile("[\x00-\x08\x0e-\x1f\ud800-\udfff\ufffe\uffff]")
_LINE_END = re.compile(r"\r\n|[\r\v\f]")
_ENDINGS = {
    None: "Incomplete: it was still being written when it was exported.",
    "stop": "The models ended the text, or reached a stop string.",
    "length": "Incomplete: the length limit cut it off.",
    "cancelled": "Incomplete: it was stopped.",
    "roster_retired": "Incomplete: the operator retired this set of models.",
    "failed": "Incomplete: the session failed.",
}


def document(session: Session, author: str, record: Passages, changes: Redline | None = None) -> bytes:
    """With `changes`, a revision shows as tracked changes to the clause that it revises."""
    opening = session.prompt_text[session.clause_start :]
    text = record.text
    word = _blank(session, author)
    write(word.add_heading(level=1), [Piece("kept", _legible(session.matter) or "Draft clause")])
    changes = changes or Redline([Piece("kept", opening + text)])
    parts = changes.whole_clause()
    shown = f"{changes.unplaced}\n{changes.accepted()}"
    unknown = session.masking.unknown_placeholders(shown) if session.masking else []
    for warning in _warnings(changes, unknown):
        write(paragraph := word.add_paragraph(), [Piece("kept", _legible(warning))])
        for run in paragraph.runs:
            run.font.highlight_color = WD_COLOR_INDEX.YELLOW
    add_paragraphs(word, [Piece(part.kind, _legible(part.text)) for part in parts])
    word.add_heading("Provenance note", 2).paragraph_format.page_break_before = True
    account = _account(session, opening, text, changes.broken_off, unknown, len(record.firms))
    write(word.add_paragraph(), [Piece("kept", account)])
    _table(word, (1.5, 4.5), _facts(session, author))
    word.add_paragraph()
    _table(word, (1.5, 0.8, 0.9, 2.8), _firms(record), header=True)
    file = io.BytesIO()
    word.save(file)
    # A document is a cycle of a few objects that hold megabytes of XML, which the collector does not count.
    for holder in (*word.part.package.parts, word):
        vars(holder).clear()
    return file.getvalue()


def _blank(session: Session, author: str) -> Document:
    word = docx.Document()
    about = word.core_properties
    about.title, about.comments, about.identifier = "Draft clause", "", session.id
    about.author = about.last_modified_by = _legible(author)[:255]
    about.created, about.modified = datetime.fromtimestamp(session.created_at, UTC), datetime.now(UTC)
    body = word.styles["Normal"]
    body.font.name, body.font.size, body.paragraph_format.space_after = "Times New Roman", Pt(11), Pt(8)
    for level in (1, 2):
        heading = word.styles[f"Heading {level}"]
        heading.font.color.rgb, heading.paragraph_format.space_after = RGBColor(0, 0, 0), Pt(8)
    return word


def _warnings(changes: Redline, unknown: Sequence[str]) -> Iterator[str]:
    """What she must know before she uses the clause. The note is on a page that she may never turn to."""
    if changes.broken_off:
        yield "Incomplete: the revision broke off, so the clause below is the earlier one, unrevised."
    if unplaced := changes.unplaced.strip():
        place = f" after “{_last_words(changes.parts[0].text)}”" if len(changes.parts) > 1 else ""
        yield f"What the models wrote{place} is left out: “{unplaced}”"
    if unknown:
        yield f"Replace before use: {', '.join(unknown)}. Nothing could be put back for such a placeholder."


def _last_words(text: str) -> str:
    return " ".join(text.split()[-8:])


def _account(
    session: Session, opening: str, text: str, broken_off: bool, unknown: Sequence[str], firms: int
) -> str:
    """Which words this session generated. The others may have been pasted, or be a deleted draft's."""
    sentences = []
    if words := opening.split():
        sentences.append(f"The text up to and including “{_last_words(opening)}” came with the request.")
        sentences.append(
            "That part was taken from an earlier session, and may hold generated text."
            if session.parent
            else "This note does not say who wrote that part, which may hold text that was generated earlier."
        )
    if text:
        sentences.append(
            f"The {'rest' if words else 'text'} ({len(text.split()):,} words, {session.count:,} tokens) was "
            f"generated by enbanc. Every token came from the weighted blend of all {firms} models below."
        )
    else:
        sentences.append("No text was generated.")
    if broken_off:
        sentences.append("It is a revision that broke off, and none of its changes is in the clause.")
    if session.clause_start:
        read = "an instruction" if session.messages else "a precedent"
        sentences.append(f"The models also read {read}, which is not reproduced here.")
    if unknown:
        if session.masking and session.masking.masks:
            sentences.append("They had placeholders for some names and details.")
        sentences.append(f"Nothing could be put back for {', '.join(unknown)}.")
    elif session.masking and session.masking.masks:
        sentences.append("They had placeholders for some names and details, which have been put back.")
    sentences.append(
        "Generated text is a draft for a lawyer to review. This note does not cover later edits."
    )
    return _legible(" ".join(sentences))


def _facts(session: Session, author: str) -> list[tuple[str, str]]:
    settings = session.settings
    penalties = f"frequency {settings.frequency_penalty:g}, presence {settings.presence_penalty:g}"
    facts = [
        ("Author", author),
        ("Started", f"{datetime.fromtimestamp(session.created_at, UTC):%Y-%m-%d %H:%M} UTC"),
        ("Ending", f"{_ENDINGS[session.finish_reason]} {session.failure or ''}".strip()),
        ("Session", session.id),
        ("Earlier session", session.parent or ""),
        ("Roster", session.roster),
        ("Seed", str(settings.seed)),
        (
            "Settings",
            f"temperature {settings.temperature:g}, top_p {settings.top_p:g}, {settings.reconstruction} with "
            f"k = {settings.k}, at most {settings.max_tokens:,} tokens, decoding rule {settings.rule}",
        ),
        ("Penalties", penalties if settings.frequency_penalty or settings.presence_penalty else ""),
        ("Stop strings", ", ".join(map(repr, settings.stop))),
        ("Stops at", "the end of the clause" if settings.stop_at_clause_end else ""),
        ("Template's date", str(settings.date or "")),
    ]
    return [(name, value) for name, value in facts if value]


def _firms(record: Passages) -> list[tuple[str, ...]]:
    total = sum(member.weight for member in record.firms)
    rows: list[tuple[str, ...]] = [("Firm", "Weight", "Servers", "Model")]
    for seat, member in enumerate(record.firms):
        servers = sorted({passage.servers[seat] for passage in record.passages})
        rows.append(
            (member.firm, f"{member.weight / total:.1%}", ", ".join(f"#{n}" for n in servers), member.model)
        )
    return rows


def _table(
    word: Document, inches: Sequence[float], rows: Iterable[Sequence[str]], *, header: bool = False
) -> None:
    table = word.add_table(0, len(inches), "Table Grid")
    table.autofit = False
    for column, width in zip(table.columns, inches, strict=True):
        column.width = Inches(width)
    for number, row in enumerate(rows):
        for cell, value in zip(table.add_row().cells, row, strict=True):
            # Giving a paragraph a style searches all the styles, which would be most of the time taken.
            paragraph = cell.paragraphs[0]
            paragraph.paragraph_format.space_after = Pt(0)
            run = paragraph.add_run(_legible(value))
            run.font.size, run.bold = Pt(9), header and number == 0


def _legible(text: str) -> str:
    """A Word file cannot hold control characters, so each is shown as U+FFFD."""
    return _NOT_XML.sub("\ufffd", _LINE_END.sub("\n", text))
