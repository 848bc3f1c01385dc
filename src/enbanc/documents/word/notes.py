"""Footnotes and endnotes, which are numbered in the order in which the text cites them."""

from xml.etree.ElementTree import Element

from enbanc.documents.document import Remark
from enbanc.documents.numerals import numeral
from enbanc.documents.word.numbering import format_of
from enbanc.documents.word.package import Package, is_on, number
from enbanc.documents.word.styles import value_in

_USUAL_FORMATS = {"footnote": "decimal", "endnote": "lowerRoman"}


class Notes:
    def __init__(self, package: Package, remarks: set[Remark]) -> None:
        self._remarks = remarks
        self._settings = package.related("settings")
        self._notes = {
            (kind, note.get("id")): note for kind in _USUAL_FORMATS for note in package.related(f"{kind}s")
        }
        self._sections = [*package.body.iterfind("sectPr"), *package.body.findall(".//p/pPr/sectPr")[::-1]]
        """The settings of the sections that have not ended, the current one last."""
        self._counts = dict.fromkeys(_USUAL_FORMATS, 0)
        self.cited: dict[str, list[tuple[Element, str]]] = {kind: [] for kind in _USUAL_FORMATS}
        """For each kind, the notes to read and their marks."""

    def cite(self, reference: Element, language: str, *, seen: bool) -> str:
        """The mark, or nothing if the author typed her own. A hidden note is counted, and not read."""
        kind, mark = reference.tag.removesuffix("Reference"), ""
        if not is_on(reference, "customMarkFollows", "off"):
            settings = self._settings_for(kind)
            style = next(filter(None, (format_of(each, "") for each in settings)), _USUAL_FORMATS[kind])
            count = number(value_in(settings, "numStart"), 1) + self._counts[kind]
            mark = numeral(count, style, language, self._remarks)
            self._counts[kind] += 1
        if (note := self._notes.pop((kind, reference.get("id")), None)) is not None and seen:
            self.cited[kind].append((note, mark))
        return mark

    def end_section(self, settings: Element) -> None:
        if settings in self._sections:
            del self._sections[self._sections.index(settings) :]
        for kind in self._counts:
            if value_in(self._settings_for(kind), "numRestart") == "eachSect":
                self._counts[kind] = 0

    def _settings_for(self, kind: str) -> list[Element | None]:
        return [each.find(f"{kind}Pr") for each in (*self._sections[-1:], self._settings)]
