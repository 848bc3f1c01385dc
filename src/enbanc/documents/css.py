"""The little of CSS that decides whether embedded HTML shows its text."""

import re
from collections.abc import Iterator
from typing import NamedTuple

_COMMENT = re.compile(r"/\*.*?(?:\*/|\Z)|<!--|-->", re.DOTALL)
_SHEET_PIECE = re.compile(r"([^{}]*)([{}]|\Z)")
_SIMPLE_SELECTOR = re.compile(r"(?:\*|[A-Za-z][\w-]*|[.#][\w-]+)(?:[.#][\w-]+)*")
_SELECTOR_PART = re.compile(r"[.#]?[\w-]+")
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
COLOURS |= {"-webkit-text-fill-color", "-webkit-text-stroke"}
_TELLING = {"display", "visibility", "mso-hide", "font-size", "opacity", "text-decoration", *COLOURS}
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

    Any other rule might overrule those, so a property that it sets is `doubted`, and taken from no rule.
    """

    def __init__(self, source: str) -> None:
        self.doubted: set[str] = set()
        self._rules: dict[frozenset[str], list[_Declaration]] = {}
        opened: list[str] = []
        for piece in _SHEET_PIECE.finditer(_COMMENT.sub("", source)):
            body, _, selectors = piece[1].rpartition(";") if piece[2] == "{" else (piece[1], "", "")
            for selector in opened[-1].split(",") if opened else ():
                self._add(selector.strip() if len(opened) == 1 else "", body, piece.start())
            if piece[2] == "{":
                opened.append(selectors)
            else:
                del opened[-1:]
        if self.doubted & COLOURS:
            self.doubted |= COLOURS

    def _add(self, selector: str, body: str, order: int) -> None:
        parts = [each if each[0] in ".#" else each.lower() for each in _SELECTOR_PART.findall(selector)]
        weight = (0, selector.count("#"), selector.count("."), len(parts))
        found = [
            each
            for each in _declarations(body, weight, order)
            if each.name in _TELLING or may_displace({each.name: each.value})
        ]
        if _SIMPLE_SELECTOR.fullmatch(selector):
            self._rules.setdefault(frozenset(parts), []).extend(found)
        else:
            self.doubted |= {each.name for each in found}

    def style(self, tag: str, given: dict[str, str | None]) -> dict[str, str]:
        """What these rules and its `style` attribute set for an element, in lower case."""
        names = {
            tag,
            f"#{given.get('id') or ''}",
            *(f".{each}" for each in (given.get("class") or "").split()),
        }
        ruled = (each for parts, rule in self._rules.items() if parts <= names for each in rule)
        found = [each for each in ruled if each.name not in self.doubted]
        found += _declarations(_COMMENT.sub("", given.get("style") or ""), (1,), 0)
        return {each.name: each.value for each in sorted(found)}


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
