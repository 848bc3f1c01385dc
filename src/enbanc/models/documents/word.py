"""The visible text of a Word file's body, with all tracked changes accepted.

Only the body and the styles are opened, so a broken link to any other part does no harm.
Names are compared without their namespace, in which alone Strict Open XML differs here.
"""

import posixpath
import zipfile
import zlib
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from enbanc.models.card import ModelError

_MAX_PART_BYTES = 256 << 20
_PARAGRAPH = "\n\n"
_CHARACTERS = {"tab": "\t", "ptab": "\t", "cr": "\n", "br": "\n", "noBreakHyphen": "-"}
_LEFT_OUT = {"del", "moveFrom", "drawing", "pict", "object", "rt", "oMath", "pPr", "rPr"}
_OFF = "0", "false", "off"


def word_text(path: Path) -> str:
    try:
        with zipfile.ZipFile(path) as package:
            main = _related(package, "", "officeDocument")
            styles = _related(package, main, "styles")
            body = _part(package, main).find("{*}body")
            if body is not None:
                return "".join(_Reader(_part(package, styles) if styles else Element("styles")).read(body))
    except (zipfile.BadZipFile, zlib.error, EOFError, KeyError, RuntimeError, SyntaxError, ValueError):
        pass
    raise ModelError(f"{path} is not a Word document, or has a password: save it again as .docx")


def _part(package: zipfile.ZipFile, name: str) -> Element:
    entry = {entry.filename.lower(): entry for entry in package.infolist()}[name.lower()]
    if entry.file_size > _MAX_PART_BYTES:
        raise OSError(0, f"it unpacks to more than {_MAX_PART_BYTES >> 20} MiB")
    with package.open(entry) as content:
        return ElementTree.parse(content).getroot()


def _related(package: zipfile.ZipFile, source: str, kind: str) -> str:
    """The name of the part of that kind to which `source` refers, or nothing."""
    folder, name = posixpath.split(source)
    try:
        links = _part(package, posixpath.join(folder, "_rels", f"{name}.rels"))
    except KeyError:
        return ""
    targets = (link.get("Target", "") for link in links if link.get("Type", "").endswith(f"/{kind}"))
    return next((posixpath.normpath(posixpath.join(folder, to)).lstrip("/") for to in targets), "")


def _name(qualified: str) -> str:
    return qualified.rpartition("}")[2]


def _attribute(element: Element | None, name: str = "val") -> str | None:
    items = () if element is None else element.items()
    return next((value for key, value in items if _name(key) == name), None)


def _find(element: Element | None, path: str) -> Element | None:
    return None if element is None else element.find("/".join("{*}" + name for name in path.split("/")))


def _is_gone(element: Element) -> bool:
    """A deleted or hidden row, or a cell that is deleted or covered by the one with which it is merged."""
    merge = _find(element, "tcPr/vMerge")
    covered = merge is not None and _attribute(merge) != "restart"
    hidden = (mark := _find(element, "trPr/hidden")) is not None and _attribute(mark) not in _OFF
    return covered or hidden or any(_find(element, path) is not None for path in ("trPr/del", "tcPr/cellDel"))


def _is_default_for_paragraphs(style: Element) -> bool:
    return _attribute(style, "type") == "paragraph" and _attribute(style, "default") not in (None, *_OFF)


class _Reader:
    def __init__(self, styles: Element) -> None:
        self._styles = {_attribute(style, "styleId"): style for style in styles.iterfind("{*}style")}
        self._defaults = _find(styles, "docDefaults/rPrDefault/rPr")
        usual = (name for name, style in self._styles.items() if _is_default_for_paragraphs(style))
        self._usual_style = next(usual, None)
        self._paragraph_style: str | None = None
        self._table_styles: list[str | None] = []
        self._fields: list[bool] = []
        """For each field that has begun, whether its instruction is still going on."""

    def read(self, parent: Element) -> Iterator[str]:
        for element in parent:
            match _name(element.tag):
                case name if name in _LEFT_OUT:
                    pass
                case "p":
                    yield from self._paragraph(element)
                case "r":
                    yield from self._run(element)
                case "tr" | "tc":
                    if not _is_gone(element):
                        yield from (_PARAGRAPH, *self.read(element))
                case "tbl":
                    self._table_styles.append(_attribute(_find(element, "tblPr/tblStyle")))
                    yield from (*self.read(element), _PARAGRAPH)
                    self._table_styles.pop()
                case "Choice":  # its Fallback says the same in older terms
                    pass
                case _:
                    yield from self.read(element)

    def _paragraph(self, paragraph: Element) -> Iterator[str]:
        """One whose mark is deleted or hidden runs on into the next."""
        self._paragraph_style = _attribute(_find(paragraph, "pPr/pStyle")) or self._usual_style
        yield from self.read(paragraph)
        mark = _find(paragraph, "pPr/rPr")
        deleted = _find(mark, "del") is not None or _find(mark, "moveFrom") is not None
        if not (deleted or self._is_on("vanish", mark) or any(self._fields)):
            yield _PARAGRAPH

    def _run(self, run: Element) -> Iterator[str]:
        properties = _find(run, "rPr")
        seen = not any(self._is_on(effect, properties) for effect in ("vanish", "strike", "dstrike"))
        for element in run:
            if _name(element.tag) == "fldChar":
                self._field(_attribute(element, "fldCharType"))
            elif seen and not any(self._fields):
                yield from self._content(element)

    def _content(self, element: Element) -> Iterator[str]:
        match _name(element.tag):
            case "t":
                yield (element.text or "").replace("\n", " ")
            case "br" if _attribute(element, "type") in ("page", "column"):
                yield _PARAGRAPH
            case "ruby":
                yield from self.read(element)
            case "AlternateContent":
                for fallback in element.iterfind("{*}Fallback/*"):
                    yield from self._content(fallback)
            case name:
                yield _CHARACTERS.get(name, "")

    def _field(self, step: str | None) -> None:
        if step == "begin":
            self._fields.append(True)
        elif self._fields:
            self._fields[-1:] = [False] if step == "separate" else []

    def _is_on(self, effect: str, direct: Element | None) -> bool:
        """Direct formatting decides. Failing that, the effect is on if any style that applies has it."""
        if (own := _find(direct, effect)) is not None:
            return _attribute(own) not in _OFF
        styles = _attribute(_find(direct, "rStyle")), self._paragraph_style, *self._table_styles[-1:]
        settings = [_find(self._defaults, effect), *(self._inherited(effect, style) for style in styles)]
        return any(setting is not None and _attribute(setting) not in _OFF for setting in settings)

    def _inherited(self, effect: str, name: str | None) -> Element | None:
        for _ in self._styles:  # a bound, since styles may be based on each other in a ring
            if name is None or (style := self._styles.get(name)) is None:
                break
            if (setting := _find(style, f"rPr/{effect}")) is not None:
                return setting
            name = _attribute(_find(style, "basedOn"))
        return None
