"""The little of CSS that decides whether embedded HTML shows its text."""

import re
from collections.abc import Iterator
from typing import NamedTuple

from selectolax.lexbor import LexborHTMLParser, LexborNode, SelectolaxError

from enbanc.documents.colours import BLACK, colour

MAY_BE_BLACK = ":black"
"""Is set where a rule that was not applied may blacken the letters. No file can set it."""
_BLACK_IF_APPLIED = "var(BLACK)"
_COMMENT = re.compile(r"/\*.*?(?:\*/|\Z)|<!--|-->", re.DOTALL)
_SHEET_PIECE = re.compile(r"([^{}]*)([{}]|\Z)")
_SIMPLE_SELECTOR = re.compile(r"(?:\*|[A-Za-z][\w-]*|[.#][\w-]+)(?:[.#][\w-]+)*")
_SELECTOR_PART = re.compile(r"[.#]?[\w-]+")
_BESIDE_THE_TEXT = re.compile(r"::(?!first-)|:(?:before|after)\b")
_MAY_LIE_BEHIND = re.compile(r":(?:before|after)\b")
_KEYFRAME = re.compile(r"from|to|[\d.]+%", re.IGNORECASE)
_CONDITION = re.compile(r"(?<![^\s>+~])(?=:)|::?[\w-]+(?:\([^()]*\))?")
_IMPORTANT = re.compile(r"!\s*important")
_PICTURE = re.compile(r"(?:url|gradient|image-set)\(")
_LONG_FORMS = {
    "text-decoration-line": "text-decoration",
    "background-color": "background",
    "font": "font-size",
    "-webkit-background-clip": "background-clip",
    "-webkit-text-stroke-width": "-webkit-text-stroke",
}
COLOURS = {"color", "background", "background-image", "background-clip", "text-shadow"}
COLOURS |= {"-webkit-text-fill-color", "-webkit-text-stroke", MAY_BE_BLACK}
_PASSED_ON = {"visibility", "font-size", *COLOURS}
_TELLING = {"display", "mso-hide", "opacity", "text-decoration", *_PASSED_ON}
_ABOVE_ANY_RULE = (0, 1 << 30)
_DISPLACING = {
    **dict.fromkeys(("left", "right", "top", "margin-left", "margin-top", "text-indent"), r"-\d{3}"),
    **dict.fromkeys(("width", "height", "max-width", "max-height"), r"[01](?:px)?$|0[a-z%]+$"),
    **dict.fromkeys(("clip", "clip-path"), r"\w+\("),
    "transform": r"scale[xy]?\(0[,)]|translate[xy]?\(-\d{3}",
}


def may_displace(style: dict[str, str]) -> bool:
    """Whether it may clip its content or move it off the page. Only laying out the page would tell."""
    return any(re.match(_DISPLACING[name], style[name]) for name in style.keys() & _DISPLACING.keys())


class _Declaration(NamedTuple):
    """The strongest sorts last."""

    important: bool
    weight: tuple[int, ...]
    order: int
    name: str
    value: str


class Sheet:
    """Rules for a tag, classes and an id are applied.

    Any other rule might overrule those. What it sets is unknown in the elements that it may select,
    unless their `style` attribute overrules it in turn.
    """

    def __init__(self, source: str, page: LexborHTMLParser) -> None:
        self._page = page
        self.doubted: dict[str, set[_Declaration]] = {}
        """By selector."""
        self._rules: dict[frozenset[str], list[_Declaration]] = {}
        self._doubts: dict[int, set[_Declaration]] = {}
        """By element."""
        opened: list[str] = []
        for piece in _SHEET_PIECE.finditer(_COMMENT.sub("", source)):
            body, _, selectors = piece[1].rpartition(";") if piece[2] == "{" else (piece[1], "", "")
            for selector in opened[-1].split(",") if opened else ():
                self._add(selector.strip().replace(":root", "html"), body, piece.start(), len(opened) > 1)
            if piece[2] == "{":
                opened.append(selectors)
            else:
                del opened[-1:]
        for selector, unknown in self.doubted.items():
            for element in self._within_reach(selector):
                self._doubts.setdefault(element.mem_id, set()).update(unknown)

    def _add(self, selector: str, body: str, order: int, nested: bool) -> None:
        parts = [each if each[0] in ".#" else each.lower() for each in _SELECTOR_PART.findall(selector)]
        weight = (0, selector.count("#"), selector.count("."), len(parts))
        found = [
            each
            for each in _declarations(body, weight, order)
            if each.name in _TELLING or may_displace({each.name: each.value})
        ]
        if _SIMPLE_SELECTOR.fullmatch(selector) and not nested:
            self._rules.setdefault(frozenset(parts), []).extend(found)
            return
        if _BESIDE_THE_TEXT.search(selector):
            behind = ("background", "background-image") if _MAY_LIE_BEHIND.search(selector) else ()
            found = [each for each in found if each.name in behind]
        if found and (nested or not selector.startswith("@")):
            reach = "*" if _KEYFRAME.fullmatch(selector) else selector  # Any element may be animated.
            self.doubted.setdefault(reach, set()).update(map(_unknown, found))

    def _within_reach(self, selector: str) -> list[LexborNode]:
        """What it would select if conditions such as `:hover` held."""
        try:
            return self._page.css(_CONDITION.sub(lambda found: "" if found[0] else "*", selector) or "*")
        except SelectolaxError:
            return self._page.css("*")

    def style(self, element: LexborNode) -> dict[str, str]:
        """What these rules and its `style` attribute set for it, in lower case."""
        tag, given = element.tag or "", element.attributes
        names = {
            tag,
            f"#{given.get('id') or ''}",
            *(f".{each}" for each in (given.get("class") or "").split()),
        }
        found = [each for parts, rule in self._rules.items() if parts <= names for each in rule]
        found += self._doubts.get(element.mem_id, ())
        found += _declarations(_COMMENT.sub("", given.get("style") or ""), (1,), 0)
        strongest = {each.name: each.value for each in sorted(found)}
        if strongest.get("color") == _BLACK_IF_APPLIED:
            others = (each for each in sorted(found) if each.value != _BLACK_IF_APPLIED)
            strongest["color"] = {each.name: each.value for each in others}.get("color", "")
            strongest[MAY_BE_BLACK] = "yes"
        return {name: value for name, value in strongest.items() if value}


def _unknown(stated: _Declaration) -> _Declaration:
    """A value that only a browser could tell, or else none. Pictures and clipping count as stated.

    Nobody knows which rule wins, so a picture overrules `none`.
    """
    value = f"var({stated.name})" if stated.name in _PASSED_ON else ""
    if stated.name in ("background-image", "background-clip"):
        value = stated.value
    if stated.name == "color" and colour(stated.value) == BLACK:
        value = _BLACK_IF_APPLIED
    return stated._replace(weight=_ABOVE_ANY_RULE, order=int(value != "none"), value=value)


def _declarations(body: str, weight: tuple[int, ...], order: int) -> Iterator[_Declaration]:
    for at, declaration in enumerate(body.lower().split(";"), order):
        name, _, stated = (each.strip() for each in declaration.partition(":"))
        value, important = _IMPORTANT.subn("", stated)
        if value:
            yield _Declaration(bool(important), weight, at, _LONG_FORMS.get(name, name), value.strip())
        if value and name == "background":
            picture = value if _PICTURE.search(value) else "none"
            yield _Declaration(bool(important), weight, at, "background-image", picture)
            if "text" in value.split():
                yield _Declaration(bool(important), weight, at, "background-clip", "text")
