"""Automatic numbers. The file holds only each paragraph's list and level, so they have to be counted."""

import re
from typing import NamedTuple
from xml.etree.ElementTree import Element

from enbanc.documents.document import Remark
from enbanc.documents.numerals import numeral
from enbanc.documents.word.package import find, is_on, number, value
from enbanc.documents.word.styles import Styles, first, value_in

_LEVELS = 9
_PLACE = re.compile("%([1-9])")


class List(NamedTuple):
    """A `num`: a use of a definition, with its own changes to the levels."""

    id: int
    definition: Element
    """Lists with one definition count together."""
    levels: dict[int, Element]
    restarts: dict[int, int]
    """The number at which a level starts again when this list first uses it."""


class Item(NamedTuple):
    list: List
    depth: int

    @property
    def level(self) -> Element:
        return self.list.levels[self.depth]


class Lists:
    def __init__(self, part: Element, styles: Styles) -> None:
        self._styles = styles
        definitions = {number(each.get("abstractNumId")): each for each in part.iterfind("abstractNum")}
        uses = {number(use.get("numId")): use for use in part.iterfind("num")}

        def definition(use: Element | None) -> Element | None:
            return definitions.get(number(value(use, "abstractNumId"), -1))

        self._lists: dict[int, List] = {}
        for name, use in uses.items():
            if name and (own := definition(use)) is not None:
                link = value_in(styles.lineage(value(own, "numStyleLink")), "pPr/numPr/numId")
                linked = definition(uses.get(number(link, -1)))
                self._lists[name] = _overridden(name, own if linked is None else linked, use)

    def item(self, properties: Element | None, style: str) -> Item | None:
        """A paragraph's place in a list, if it has one."""
        layers = self._styles.layers("pPr", properties, style)
        if (chosen := self._lists.get(number(value_in(layers, "numPr/numId")))) is None:
            return None
        depth = number(value(properties, "numPr/ilvl"), -1)
        if depth < 0:
            by_style = {value(level, "pStyle"): at for at, level in chosen.levels.items()}
            stated = (
                by_style.get(each.get("styleId", "?"), number(value(each, "pPr/numPr/ilvl"), -1))
                for each in self._styles.lineage(style)
            )
            depth = next((each for each in stated if each >= 0), 0)
        return Item(chosen, depth) if depth in chosen.levels else None

    def named(self, name: str) -> List | None:
        return next((each for each in self._lists.values() if value(each.definition, "name") == name), None)


def _overridden(name: int, definition: Element, use: Element) -> List:
    levels = {number(level.get("ilvl")): level for level in definition.iterfind("lvl")}
    restarts = {}
    for override in use.iterfind("lvlOverride"):
        depth = number(override.get("ilvl"))
        if (level := override.find("lvl")) is not None:
            if level.find("start") is None and (usual := find(levels.get(depth), "start")) is not None:
                level.append(usual)
            levels[depth] = level
        if start := value(override, "startOverride"):
            restarts[depth] = number(start)
    return List(name, definition, {at: level for at, level in levels.items() if 0 <= at < _LEVELS}, restarts)


class Counters:
    """Where each list of one story has got to."""

    def __init__(self, remarks: set[Remark]) -> None:
        self._remarks = remarks
        self._counts: dict[Element, dict[int, int]] = {}
        self._begun: set[tuple[int, int]] = set()

    def advance(self, item: Item, language: str, start: int | None = None) -> str:
        """Count the item, or number it `start`, and return its label."""
        used, depth = item
        counts = self._counts.setdefault(used.definition, {})
        unused = {at: count for at, count in used.restarts.items() if (used.id, at) not in self._begun}
        for at in range(depth + 1):
            # A level above that has had no item yet is counted as though it had.
            if at not in counts or (at == depth and at in unused):
                counts[at] = unused.get(at, _start(used, at))
                self._begun.add((used.id, at))
            elif at == depth:
                counts[at] += 1
        if depth in unused:  # To set 2.5, Word sets the level above to 2, which must not come back later.
            self._begun |= {(used.id, at) for at in range(depth)}
            if any(
                count != (counts[at] if at <= depth else _start(used, at))
                for at, count in unused.items()
                if at in used.levels
            ):
                self._remarks.add(Remark.RESTART)
        if start is not None:
            counts[depth] = start
        for at in range(depth + 1, _LEVELS):
            if depth < number(value(used.levels.get(at), "lvlRestart"), at):
                counts.pop(at, None)

        def place(found: re.Match[str]) -> str:
            at = int(found[1]) - 1
            style = format_of(used.levels.get(at), "decimal")
            if is_on(item.level.find("isLgl")) and style not in ("decimalZero", "none"):
                style = "decimal"
            return numeral(counts[at], style, language, self._remarks) if at <= depth else ""

        return _PLACE.sub(place, value(item.level, "lvlText"))


def _start(used: List, depth: int) -> int:
    return number(value(used.levels.get(depth), "start"))


def format_of(settings: Element | None, default: str) -> str:
    """Word writes a custom format as an extension, beside a near one for older programs."""
    chosen = first([settings, find(settings, "AlternateContent/Choice")], "numFmt")
    return default if chosen is None else chosen.get("format") or chosen.get("val", default)
