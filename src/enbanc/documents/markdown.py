"""The visible text of Markdown. It is rendered first, so that Markdown and embedded HTML read alike."""

import re
from collections.abc import Collection
from dataclasses import dataclass
from html.parser import HTMLParser
from typing import NamedTuple

from markdown_it import MarkdownIt

from enbanc.documents.document import Document, Remark, finished
from enbanc.documents.numerals import numeral
from enbanc.documents.scripts import subscript, superscript

_FRONT_MATTER = re.compile(
    r"""\A\s*(?:
        ---[ \t]*\n (?=[ \t]*\S|(?:[ \t]*(?:\#.*)?\n)*\S+:) (?:.*\n)*? (?:---|\.\.\.)  # YAML
      | \+\+\+[ \t]*\n (?:.*\n)*? \+\+\+  # TOML
    )[ \t]*(?:\n|\Z)""",
    re.VERBOSE,
)
"""After a blank line, `---` is a rule unless a key follows."""
_ATTRIBUTE = re.compile(r"""\w=|=\s*["']""")
_START_TAG = re.compile(r"(?<!\]\()<(?P<name>[A-Za-z][A-Za-z0-9-]*)(?P<rest>[\s/][^<>]*)?>")
_END_TAG = re.compile(r"</([A-Za-z][A-Za-z0-9-]*)\s*>")
_LITERAL_BRACKET = "\ufdd0"
"""A noncharacter that stands for the `<` of a placeholder while the text is parsed."""
_HIDING_STYLE = re.compile(
    r"display\s*:\s*none|visibility\s*:\s*hidden|mso-hide\s*:\s*all|(font-size|opacity)\s*:\s*0(?![.\d]*[1-9])",
    re.IGNORECASE,
)
_STRIKING_STYLE = re.compile(r"text-decoration(-line)?\s*:[^;]*line-through", re.IGNORECASE)
_LIST_STYLE = re.compile(r"list-style(?:-type)?\s*:(?:\s*(?:in|out)side)?\s*([\w-]+)", re.IGNORECASE)
_COLOUR = re.compile(r"(?<![\w-])color\s*:([^;!]+)", re.IGNORECASE)
_BACKGROUND = re.compile(r"background(?:-color)?\s*:([^;!]+)", re.IGNORECASE)
_WHITE = {"white", "#fff", "#ffffff", "rgb(255,255,255)"}

_VOID = {"br", "hr", "wbr", "img", "input", "meta", "link", "col", "source"}
_NEVER_CLOSED = {"br", "hr", "wbr", "p", "li", "tr", "td", "th"}
_UNSEEN = {"script", "style", "template", "head", "title"}
_STRUCK = {"del", "s", "strike"}
_SCRIPTS = {"sup": superscript, "sub": subscript}
_LIST_STYLES = {"a": "lowerLetter", "A": "upperLetter", "i": "lowerRoman", "I": "upperRoman", "1": "decimal"}
_LIST_STYLES |= {
    f"{case}-{kind}": f"{case}Letter" for case in ("lower", "upper") for kind in ("alpha", "latin")
}
_LIST_STYLES |= {
    "lower-roman": "lowerRoman",
    "upper-roman": "upperRoman",
    "decimal-leading-zero": "decimalZero",
}
_LIST_STYLES |= dict.fromkeys(("none", "disc", "circle", "square"), "")
_REMARKS = {"img": Remark.PICTURE, "table": Remark.TABLE}
_BLOCKS = {
    *("address", "article", "aside", "blockquote", "caption", "center", "dd", "details", "div", "dl", "dt"),
    *("figcaption", "figure", "footer", "h1", "h2", "h3", "h4", "h5", "h6", "header", "hr", "li", "main"),
    *("nav", "ol", "p", "pre", "section", "summary", "table", "td", "th", "tr", "ul"),
}
_ENDED_BY: dict[str, Collection[str]] = {"p": _BLOCKS, "li": {"li"}, "tr": {"tr"}}
_ENDED_BY |= dict.fromkeys(("td", "th"), frozenset(("td", "th", "tr"))) | {
    "dd": {"dd", "dt"},
    "dt": {"dd", "dt"},
}
"""The elements whose end tag may be left out, and the start tags that then end each."""
_CONTAINERS = {"ol", "ul", "table", "dl"}


def read_markdown(source: str) -> Document:
    """The numbers of a list stay as they were typed, since they number clauses."""
    parser = MarkdownIt().enable(["table", "strikethrough"])
    blocks = parser.parse(_protect_placeholders(_FRONT_MATTER.sub("", source)))
    for block in blocks:
        if block.type == "list_item_open" and block.info:
            block.attrSet("data-number", f"{block.info}{block.markup} ")
    page = _Page()
    if _FRONT_MATTER.match(source):
        page.remarks.add(Remark.FRONT_MATTER)
    page.feed(parser.renderer.render(blocks, parser.options, {}))
    page.close()
    return finished("".join(page.parts).replace(_LITERAL_BRACKET, "<"), page.remarks)


def _protect_placeholders(source: str) -> str:
    """`<Company Name>` and `<address>` are blanks to fill in. Real tags are closed, or set an attribute."""
    closed = {name.lower() for name in _END_TAG.findall(source)} | _NEVER_CLOSED

    def protect(tag: re.Match[str]) -> str:
        rest = (tag["rest"] or "").strip().lower()
        real = (
            _ATTRIBUTE.search(rest)
            or rest == "/"
            or (tag["name"].lower() in closed and rest in ("", "hidden", "open", "reversed"))
        )
        return tag[0] if real else _LITERAL_BRACKET + tag[0][1:]

    return _START_TAG.sub(protect, source)


@dataclass
class _List:
    count: int
    """The next item's."""
    step: int
    style: str
    """That of its numbers, if it has any."""
    label: str = ""
    """The open item's, which waits for the item's first words."""


class _Open(NamedTuple):
    """An element, with what it passes on to its content."""

    tag: str = ""
    lists: int = 0
    """How many are around it."""
    absent: bool = False
    struck: bool = False
    white: bool = False
    shaded: bool = False


class _Page(HTMLParser):
    def __init__(self) -> None:
        super().__init__()
        self.parts: list[str] = []
        self.remarks: set[Remark] = set()
        self._open = [_Open()]
        self._lists: list[_List] = []
        """The enclosing ones."""

    @property
    def _hidden(self) -> bool:
        return self._open[-1].absent or self._open[-1].struck

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        self._end_implied(tag)
        given, outer = dict(attrs), self._open[-1]
        style = given.get("style") or ""
        hidden = "hidden" in given or bool(_HIDING_STYLE.search(style))
        struck = tag in _STRUCK or bool(_STRIKING_STYLE.search(style))
        remark = Remark.HIDDEN if hidden else Remark.STRUCK if struck else _REMARKS.get(tag)
        if not self._hidden and remark:
            self.remarks.add(remark)
        colour, ground = (
            _colour(_COLOUR, style, given.get("color")),
            _colour(_BACKGROUND, style, given.get("bgcolor")),
        )
        element = _Open(
            *(tag, len(self._lists), outer.absent or hidden or tag in _UNSEEN, outer.struck or struck),
            white=colour in _WHITE if colour else outer.white,
            shaded=ground not in _WHITE if ground else outer.shaded,
        )
        if not element.absent:  # An item that is struck out still takes its number.
            self._count(tag, given)
        if tag not in _VOID:
            self._open.append(element)
        if not self._hidden:
            self.parts.append("\n\n" if tag in _BLOCKS else " " if tag == "br" else "")

    def _end_implied(self, tag: str) -> None:
        for depth in reversed(range(len(self._open))) if tag in _BLOCKS else ():
            if tag in _ENDED_BY.get(self._open[depth].tag, ()):
                self._end(depth)
            elif self._open[depth].tag in _CONTAINERS:
                break

    def _end(self, depth: int) -> None:
        del self._lists[self._open[depth].lists :], self._open[depth:]

    def _count(self, tag: str, given: dict[str, str | None]) -> None:
        """Number the items of lists as a browser does."""
        if tag in ("ol", "ul"):
            style, start = _style(given, "decimal" if tag == "ol" else ""), _whole(given.get("start"))
            if "reversed" in given and start is None:
                self.remarks.add(Remark.NUMERALS)
            step = -1 if "reversed" in given and start is not None else 1
            self._lists.append(_List(1 if start is None else start, step, style))
        elif tag == "li" and self._lists:
            open_list, stated = self._lists[-1], _whole(given.get("value"))
            count, style = open_list.count if stated is None else stated, _style(given, open_list.style)
            open_list.count = count + open_list.step
            open_list.label = given.get("data-number") or (
                style and f"{numeral(count, style, 'en', self.remarks)}. "
            )

    def handle_endtag(self, tag: str) -> None:
        if tag in _BLOCKS and not self._hidden:
            self.parts.append("\n\n")
        for depth in reversed(range(len(self._open))):
            if self._open[depth].tag == tag:
                self._end(depth)
                break

    def handle_comment(self, data: str) -> None:
        self.remarks.add(Remark.COMMENT)

    def handle_data(self, data: str) -> None:
        element = self._open[-1]
        if element.tag == "style" and any(
            each.search(data) for each in (_HIDING_STYLE, _STRIKING_STYLE, _COLOUR)
        ):
            self.remarks.add(Remark.STYLE_SHEET)
        if self._hidden:
            return
        if element.white and not element.shaded and data.strip():
            self.remarks.add(Remark.WHITE)
            return
        if script := next((_SCRIPTS[tag] for tag, *_ in self._open if tag in _SCRIPTS), None):
            data = script(data)
        for open_list in reversed(self._lists) if data.strip() else ():
            if open_list.label:
                data, open_list.label = open_list.label + data.lstrip(), ""
        self.parts.append(data)


def _style(given: dict[str, str | None], inherited: str) -> str:
    """A style that is unknown here is passed on, so that `numeral` remarks on it."""
    if named := _LIST_STYLE.search(given.get("style") or ""):
        return _LIST_STYLES.get(named[1].lower(), named[1].lower())
    return _LIST_STYLES.get(given.get("type") or "", inherited)


def _whole(text: str | None) -> int | None:
    return int(text[:9]) if text and text.isdecimal() else None


def _colour(setting: re.Pattern[str], style: str, attribute: str | None) -> str:
    """Empty if it is left as it is."""
    colour = "".join((found[1] if (found := setting.search(style)) else attribute or "").lower().split())
    return "" if colour in ("inherit", "none", "transparent") else colour
