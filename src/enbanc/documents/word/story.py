"""A story, in Word's term: the body, the notes or a text box, read paragraph by paragraph and run by run."""

import re
from dataclasses import dataclass, field
from xml.etree.ElementTree import Element

from enbanc.documents.colours import why_unseen
from enbanc.documents.document import UNKNOWN, Remark, gap
from enbanc.documents.scripts import subscript, superscript
from enbanc.documents.struck import STRUCK, Piece, closed_up, has_blank
from enbanc.documents.word.drawings import contents
from enbanc.documents.word.equations import equation
from enbanc.documents.word.fields import BLANK, Field
from enbanc.documents.word.notes import Notes
from enbanc.documents.word.numbering import Counters, Item, Lists, format_of
from enbanc.documents.word.package import alternative, is_on, number, value
from enbanc.documents.word.styles import Look, Styles, first, ground
from enbanc.documents.word.symbols import in_font, symbol
from enbanc.documents.word.tables import Cell, cells

PARAGRAPH = "\n\n"
_CHARACTERS = {"ptab": "\t", "cr": "\n", "br": "\n", "noBreakHyphen": "-"}
_DRAWINGS = {"drawing", "pict"}
"""They do not take the colour of the run that holds them."""
_UNSAVED = {"pgNum", "dayShort", "dayLong", "monthShort", "monthLong", "yearShort", "yearLong"}
_DIRECTIONS = {
    ("dir", "ltr"): "\u202a",
    ("dir", "rtl"): "\u202b",
    ("bdo", "ltr"): "\u202d",
    ("bdo", "rtl"): "\u202e",
}
_SCRIPTS = {"superscript": superscript, "subscript": subscript}
_HAS_CAPITAL = re.compile("[^µμß]+")
"""In capitals, micro would read as mega."""
_RAISED = 4
"""Half-points. Digits that stand so far above the word before them are a superscript, set by hand."""


@dataclass(slots=True)
class _Place:
    """The table cell and the paragraph that are being read."""

    behind: str
    """The colour of the cell, or else of the text box or the page."""
    formats: tuple[Element, ...] = ()
    style: str = ""
    ground: str | None = None
    leaders: list[str] = field(default_factory=list)
    """What fills the way to each tab stop that no tab has reached yet."""
    rise: int | None = None
    """That of the last run, unless it ended in a space."""


class Story:
    def __init__(
        self, styles: Styles, lists: Lists, notes: Notes, remarks: set[Remark], *, behind: str = ""
    ) -> None:
        self._styles, self._lists, self._notes, self._remarks = styles, lists, notes, remarks
        self._counters = Counters(remarks)
        self._place = _Place(behind or styles.page)
        self._cells: dict[Element, Cell] = {}
        self._paragraphs: list[str] = []
        self._line: list[Piece] = []
        """The pieces of the paragraph that has not ended, each with its script."""
        self._label = ""
        self._boxes: list[str] = []
        self._fields: list[Field] = []
        """Those that have begun and not ended, the outermost first."""
        self._item: Item | None = None
        """The latest paragraph that was in a list."""
        self._note_mark = ""

    def read(self, parent: Element, note_mark: str = "") -> str:
        self._paragraphs, self._fields, self._note_mark = [], [], note_mark
        self._children(parent)
        self._end_paragraph()
        if self._in_instruction:
            self._remarks.add(Remark.UNENDED_FIELD)
        return PARAGRAPH.join(self._paragraphs)

    def _children(self, parent: Element) -> None:
        for element in parent:
            match element.tag:
                case "del" | "moveFrom" | "pPr" | "rPr" | "sdtPr":
                    pass
                case "p":
                    self._paragraph(element)
                case "r":
                    self._run(element)
                case "tbl":
                    self._table(element)
                case "tr" | "tc":
                    self._row_or_cell(element)
                case "fldSimple":
                    self._simple_field(element)
                case "oMath" | "oMathPara":
                    self._write(equation(element, self._equation_run))
                case "dir" | "bdo":
                    self._write(_DIRECTIONS.get((element.tag, element.get("val", "")), "\u202a"))
                    self._children(element)
                    self._write("\u202c")
                case "sdt" if element.find("sdtPr/dataBinding") is not None and element.find(".//r") is None:
                    self._write(self._unsaved())
                case "altChunk" | "subDoc":
                    self._remarks.add(Remark.INSERTED_FILE)
                case "contentPart":
                    self._remarks.add(Remark.PICTURE)
                case "AlternateContent":
                    self._children(alternative(element))
                case _:
                    self._children(element)

    def _table(self, table: Element) -> None:
        self._cells |= cells(table, self._styles.lineage(value(table, "tblPr/tblStyle")), self._styles.theme)
        self._children(table)

    def _row_or_cell(self, element: Element) -> None:
        if not _is_gone(element):
            if len(element.findall("tc") + element.findall("sdt/sdtContent/tc")) > 1:
                self._remarks.add(Remark.TABLE)
            outer, cell = self._place, self._cells.pop(element, Cell())
            self._place = _Place(cell.ground or outer.behind, cell.formats)
            self._end_paragraph()
            self._children(element)
            self._end_paragraph()
            self._place = outer

    def _paragraph(self, paragraph: Element) -> None:
        """A drop cap, or one whose mark is deleted or hidden, runs on. A hidden one is still counted."""
        place, properties = self._place, paragraph.find("pPr")
        style = value(properties, "pStyle")
        place.style, place.rise = style if self._styles.lineage(style) else self._styles.usual, None
        layers = self._styles.layers("pPr", properties, place.style)
        place.ground, place.leaders = ground(first(layers, "shd"), self._styles.theme), _leaders(layers)
        mark, section = paragraph.findall("pPr/rPr"), paragraph.find("pPr/sectPr")
        frame = paragraph.find("pPr/framePr")
        runs_on = any(first(mark, change) is not None for change in ("del", "moveFrom"))
        runs_on |= frame is not None and frame.get("dropCap", "none") != "none"
        only_a_break = section is not None and paragraph.find(".//r") is None
        item = None if runs_on or only_a_break else self._lists.item(properties, place.style)
        label = self._number(item, mark) if item else ""
        self._label = self._label or label
        self._children(paragraph)
        look = self._look(mark)
        empty = not any(text.strip() for text, script in self._line if script != STRUCK)
        if empty and (look.hidden or look.struck):
            self._label = ""
        if not (runs_on or look.hidden or self._in_instruction):
            self._end_paragraph()
        if section is not None:
            self._notes.end_section(section)

    def _number(self, item: Item, mark: list[Element]) -> str:
        """A label looks like the paragraph's mark, but for what its level says."""
        own = item.level.findall("rPr")
        look, self._item = self._look([*own, *mark]), item
        label = self._counters.advance(item, look.language)
        if is_on(first(own, "vanish")):
            return ""
        if format_of(item.level, "") == "bullet":
            label = in_font(label, look.font, set()).replace(UNKNOWN, "•")
        gap = "" if value(item.level, "suff") == "nothing" else " "
        return _cased(label, look) + gap

    def _end_paragraph(self) -> None:
        stretches = closed_up([(self._label, ""), *self._line], self._remarks)
        text = "".join(_SCRIPTS.get(script, str)(text) for text, script in stretches)[len(self._label) :]
        self._paragraphs += [self._label + re.sub(r"\A\n+", "", text), *self._boxes]
        self._line, self._label, self._boxes = [], "", []

    def _look(self, direct: list[Element]) -> Look:
        return self._styles.look(direct, self._place.style, self._place.formats)

    def _why_unseen(self, look: Look) -> Remark | None:
        if look.hidden or look.struck:
            return Remark.HIDDEN if look.hidden else Remark.STRUCK
        verdict = self._verdict(look)
        return None if verdict is Remark.FAINT else verdict

    def _verdict(self, look: Look) -> Remark | None:
        return why_unseen(*look.colours(self._place.ground or self._place.behind), edged=look.edged)

    def _run(self, run: Element) -> None:
        look = self._look(run.findall("rPr"))
        unseen = self._why_unseen(look)
        for element in (each for child in run for each in _chosen(child)):
            if element.tag == "fldChar":
                self._field_step(element, look)
            elif element.tag in ("ins", "moveTo"):  # In an equation, a change lies inside its run.
                self._run(element)
            elif element.tag == "commentReference":
                self._remarks.add(Remark.COMMENT)
            elif self._in_instruction or element.tag == "instrText":
                if self._fields and not self._fields[-1].separated:
                    self._fields[-1].code.append(element.text or "")
            elif not unseen or (element.tag in _DRAWINGS and not (look.hidden or look.struck)):
                self._content(element, look)
            else:
                if element.tag in ("footnoteReference", "endnoteReference"):
                    self._notes.cite(element, look.language, seen=False)
                if (element.text or "").strip() or element.tag in ("sym", "drawing", "pict", "object"):
                    self._remarks.add(unseen)
                if not (look.hidden or look.struck):
                    self._room(element, look, unseen)
                elif not look.hidden:
                    self._write(_typed(element), STRUCK)

    def _room(self, element: Element, look: Look, unseen: Remark) -> None:
        """A break breaks the line in any colour, and whatever else is unseen leaves a gap."""
        if element.tag in ("br", "cr"):
            self._content(element, look)
        elif element.tag in ("tab", "ptab"):
            del self._place.leaders[: element.tag == "tab"]
            self._write(gap(unseen))
        elif (element.tag == "t" and element.text) or element.tag in ("sym", "noBreakHyphen", "object"):
            self._write(gap(unseen))

    def _content(self, element: Element, look: Look) -> None:
        match element.tag:
            case "t":
                self._text((element.text or "").replace("\n", " "), look)
            case "sym":
                self._write(
                    symbol(element.get("char", ""), 16, element.get("font", ""), self._remarks), look.script
                )
            case "tab":
                leader = self._place.leaders.pop(0) if self._place.leaders else ""
                self._write(f" {BLANK} " if look.underlined or leader in ("underscore", "heavy") else "\t")
            case "br" if element.get("type") in ("page", "column"):
                self._write(PARAGRAPH)
            case "br" | "cr" | "ptab" | "noBreakHyphen":
                self._write(_CHARACTERS[element.tag])
            case "footnoteReference" | "endnoteReference":
                self._mark(self._notes.cite(element, look.language, seen=True))
            case "footnoteRef" | "endnoteRef":
                self._write(superscript(self._note_mark) + " ")
            case "ruby":
                for part, closing in ("rubyBase", "("), ("rt", ")"):
                    for each in element.iterfind(part):
                        self._children(each)
                    self._write(closing)
            case "drawing" | "pict" | "object" | "contentPart":
                self._drawing(element)
            case name if name in _UNSAVED:
                self._write(self._unsaved())

    def _text(self, text: str, look: Look) -> None:
        behind = self._place.ground or self._place.behind
        if text.strip() and ((look.edged and self._verdict(look)) or look.may_be_unseen(behind)):
            self._remarks.add(Remark.FAINT)
        before, self._place.rise = self._place.rise, look.rise if text[-1:].strip() else None
        raised = before is not None and look.rise >= max(before, 0) + _RAISED and text.strip().isdecimal()
        if look.underlined and text.isspace() and len(text) > 2:
            text = f" {BLANK} "
        shown = in_font(text, look.font, self._remarks)
        self._write(_cased(shown, look) if shown == text else shown, "superscript" if raised else look.script)

    def _mark(self, mark: str) -> None:
        """It is raised whatever its formatting, and kept apart from a raised number just before it."""
        text, script = next((each for each in reversed(self._line) if each[1] != STRUCK), ("", ""))
        self._write(" " * (script == "superscript" and text[-1:].isalnum()) + mark, "superscript")

    def _drawing(self, drawing: Element) -> None:
        for content, fill in contents(drawing, self._styles.theme, self._remarks):
            self._remarks.add(Remark.TEXT_BOX)
            box = Story(self._styles, self._lists, self._notes, self._remarks, behind=fill)
            self._boxes.append(content if isinstance(content, str) else box.read(content))

    def _equation_run(self, run: Element) -> str:
        """Its neighbours are not known, so a struck blank always leaves a space."""
        outer, self._line = self._line, []
        self._run(run)
        inner, self._line = self._line, outer
        return "".join(" " * has_blank(text) if script == STRUCK else text for text, script in inner)

    @property
    def _in_instruction(self) -> bool:
        return not all(each.shows_result for each in self._fields)

    def _field_step(self, step: Element, look: Look) -> None:
        if step.get("fldCharType") == "begin":
            self._fields.append(Field(step.find("ffData")))
        elif self._fields:
            self._fields[-1].end_instruction()
            self._fields[-1].separated |= step.get("fldCharType") == "separate"
            if step.get("fldCharType") == "end":
                self._end_field(look)

    def _simple_field(self, element: Element) -> None:
        simple = Field(code=[element.get("instr", "")], separated=element.find(".//r") is not None)
        simple.end_instruction()
        outer = self._fields
        self._fields = [*outer, simple]
        self._children(element)
        self._fields = [*outer, simple]
        self._end_field(self._look(element.findall("r/rPr")[:1]))

    def _end_field(self, look: Look) -> None:
        ended = self._fields.pop()
        if not (ended.has_result or self._in_instruction or self._why_unseen(look)):
            label = self._list_number(ended, look) if ended.kind == "LISTNUM" else None
            self._write(label or ended.worked_out(look.font, self._remarks), look.script)

    def _list_number(self, ended: Field, look: Look) -> str | None:
        """`LISTNUM` is an item inside a paragraph: by default, one level below the paragraph's own."""
        name = next((each for each in ended.arguments[:1] if not each.startswith("\\")), "")
        used = self._lists.named(name) if name else self._item and self._item.list
        below = (
            self._item.depth + 2
            if used and self._item and self._item.list.definition is used.definition
            else 1
        )
        depth, start = number(ended.switch("\\l"), below) - 1, ended.switch("\\s")
        if not used or depth not in used.levels:
            return None
        return self._counters.advance(Item(used, depth), look.language, number(start) if start else None)

    def _unsaved(self) -> str:
        self._remarks.add(Remark.FIELD)
        return UNKNOWN

    def _write(self, text: str, script: str = "") -> None:
        if text and not self._in_instruction:
            self._line.append((text, script))
            for each in self._fields if text.strip() and script != STRUCK else ():
                each.has_result = True


def _chosen(element: Element) -> list[Element]:
    return list(alternative(element)) if element.tag == "AlternateContent" else [element]


def _typed(element: Element) -> str:
    if element.tag == "t":
        return element.text or ""
    return (_CHARACTERS | {"tab": "\t", "sym": UNKNOWN}).get(element.tag, "")


def _cased(text: str, look: Look) -> str:
    return _HAS_CAPITAL.sub(lambda letters: letters[0].upper(), text) if look.capitals else text


def _is_gone(element: Element) -> bool:
    """A deleted row or cell, or a cell that is covered by the one with which it is merged."""
    merge = first([element.find("tcPr/vMerge"), element.find("tcPr/hMerge")], ".")
    covered = merge is not None and merge.get("val") != "restart"
    return covered or any(element.find(path) is not None for path in ("trPr/del", "tcPr/cellDel"))


def _leaders(layers: list[Element]) -> list[str]:
    stops = {number(tab.get("pos")): tab for layer in reversed(layers) for tab in layer.iterfind("tabs/tab")}
    return [tab.get("leader", "") for _, tab in sorted(stops.items()) if tab.get("val") != "clear"]
