"""The visible text of Markdown. It is rendered first, so that Markdown and embedded HTML read alike."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from markdown_it import MarkdownIt
from selectolax.lexbor import LexborHTMLParser, LexborNode

from enbanc.documents.blanks import LITERAL_BRACKET, definition, protect_blanks
from enbanc.documents.css import COLOURS, Sheet, may_displace
from enbanc.documents.document import Document, Remark, finished, gap
from enbanc.documents.numerals import numeral
from enbanc.documents.paint import Paint
from enbanc.documents.scripts import subscript, superscript
from enbanc.documents.struck import STRUCK, Piece, closed_up

_FRONT_MATTER = re.compile(
    r"""\A\s*(?:
        ---[ \t]*\n (?=[ \t]*\S|(?:[ \t]*(?:\#.*)?\n)*\S+:) (?:.*\n)*? (?:---|\.\.\.)  # YAML
      | \+\+\+[ \t]*\n (?:.*\n)*? \+\+\+  # TOML
    )[ \t]*(?:\n|\Z)""",
    re.VERBOSE,
)
"""After a blank line, `---` is a rule unless a key follows."""
_SELF_CLOSED = re.compile(
    r"<(?P<name>iframe|textarea|script|style|title|template|xmp|noembed|noframes)(?:\s[^<>]*)?/>"
    r"|<(?P<frame>iframe)\b[^<>]*>(?!(?:(?!<iframe).)*?</iframe)",
    re.IGNORECASE | re.DOTALL,
)
"""A browser would take the rest of the file for the content of one of these."""
_END = "enbanc-end"
"""An element that is put last. It is missing if something before it was never closed."""
_BREAK = "\x1d"
"""White space that stands for `<br>`, which makes no blank line with a line end beside it."""
_SPACE = re.compile(r"\s+")
_OLD_COLOUR = re.compile("#([0-9a-f]{4,9})")
_ZERO = re.compile(r"0(?![.\d]*[1-9])")
_RELATIVE_SIZE = re.compile(r"[\d.]+(?:em|%)|inherit|smaller|larger")
_LIST_STYLE = re.compile(r"list-style(?:-type)?\s*:(?:\s*(?:in|out)side)?\s*([\w-]+)", re.IGNORECASE)

_UNSEEN = {"script", "style", "template", "head", "title", "iframe", "noembed", "noframes"}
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
_REMARKS = {"img": Remark.PICTURE, "iframe": Remark.PICTURE, "table": Remark.TABLE}
_BLOCKS = {
    *("address", "article", "aside", "blockquote", "caption", "center", "dd", "details", "div", "dl", "dt"),
    *("figcaption", "figure", "footer", "h1", "h2", "h3", "h4", "h5", "h6", "header", "hr", "li", "main"),
    *("nav", "ol", "p", "pre", "section", "summary", "table", "td", "th", "tr", "ul"),
}


def read_markdown(source: str) -> Document:
    """The numbers of a list stay as they were typed, since they number clauses."""
    parser = MarkdownIt().enable(["table", "strikethrough"])
    parser.block.ruler.at("reference", definition)
    defined: dict[str, object] = {}
    blocks = parser.parse(protect_blanks(_FRONT_MATTER.sub("", source)), defined)
    for block in blocks:
        if block.type == "list_item_open" and block.info:
            block.attrSet("data-number", f"{block.info}{block.markup} ")
    html = _SELF_CLOSED.sub(r"\g<0></\g<name>\g<frame>>", parser.renderer.render(blocks, parser.options, {}))
    tree = LexborHTMLParser(f"<!doctype html>{html}<{_END}>")
    page = _Page(Sheet("".join(map(_rules, tree.css("style"))), tree))
    if not tree.css(_END):
        page.remarks.add(Remark.UNENDED_TAG)
    if defined.get("references"):
        page.remarks.add(Remark.DEFINITION)
    if _FRONT_MATTER.match(source):
        page.remarks.add(Remark.FRONT_MATTER)
    page.read(tree.css("html"))
    text = "".join(text for text, _ in closed_up(page.parts))
    text = text.replace(LITERAL_BRACKET, "<").replace(f"<{_END}>", "")
    return finished(_SPACE.sub(_with_break, text), page.remarks)


def _with_break(space: re.Match[str]) -> str:
    return "\n" if _BREAK in space[0] and "\n" not in space[0] else space[0]


@dataclass
class _List:
    count: int
    """The next item's."""
    step: int
    style: str
    """That of its numbers, if it has any."""
    label: str = ""
    """The open item's, which waits for the item's first words."""


def _rules(style: LexborNode) -> str:
    return style.text() if style.attributes.get("media") in (None, "all") else f"@media {{{style.text()}}}"


class _Open(NamedTuple):
    """An element, with what it passes on to its content."""

    tag: str
    paint: Paint
    lists: int = 0
    """How many are around it."""
    absent: bool = False
    struck: bool = False
    invisible: bool = False
    clear: bool = False
    sizeless: bool = False
    displaced: bool = False
    script: str = ""

    def child(self, tag: str, style: dict[str, str], lists: int) -> "_Open":
        absent = style.get("display") == "none" or style.get("mso-hide") == "all" or tag in _UNSEEN
        visibility, size = style.get("visibility", "inherit"), style.get("font-size", "inherit")
        return _Open(
            *(tag, self.paint.within(style), lists),
            script=self.script or (tag if tag in _SCRIPTS else ""),
            absent=self.absent or absent,
            clear=self.clear or bool(_ZERO.match(style.get("opacity", ""))),
            displaced=self.displaced or may_displace(style),
            struck=self.struck or "line-through" in style.get("text-decoration", ""),
            invisible=self.invisible if visibility == "inherit" else visibility == "hidden",
            sizeless=bool(_ZERO.match(size) or (self.sizeless and _RELATIVE_SIZE.fullmatch(size))),
        )


class _Page:
    def __init__(self, sheet: Sheet) -> None:
        self.parts: list[Piece] = []
        self.remarks: set[Remark] = {Remark.STYLE_SHEET} if sheet.doubted else set()
        self._sheet = sheet
        self._open = [_Open("", Paint())]
        self._lists: list[_List] = []
        """The enclosing ones."""

    def read(self, nodes: list[LexborNode]) -> None:
        """Without recursion, since tags that are never closed nest as deep as there are many."""
        unread: list[Iterator[LexborNode]] = [iter(nodes)]
        while unread:
            node = next(unread[-1], None)
            if node is None:
                unread.pop()
                self._end()
            elif node.is_text_node:
                self._text(node.text_content or "")
            elif node.is_comment_node:
                self.remarks.add(Remark.COMMENT)
            else:
                self._begin(node)
                unread.append(node.iter(include_text=True))

    def _begin(self, node: LexborNode) -> None:
        tag, given = node.tag or "", node.attributes
        outer, style = self._open[-1], _presumed(tag, given) | self._sheet.style(node)
        if tag in ("html", "body"):  # Their colours count, but a script may well unhide a whole page.
            style = {name: value for name, value in style.items() if name in COLOURS}
        element = outer.child(tag, style, len(self._lists))
        hidden = (element.absent or element.clear) and tag not in _UNSEEN
        remark = Remark.HIDDEN if hidden else Remark.STRUCK if element.struck else _REMARKS.get(tag)
        if remark and not (outer.absent or outer.struck):
            self.remarks.add(remark)
        if tag == "link" and (given.get("rel") or "").lower() == "stylesheet":
            self.remarks.add(Remark.STYLE_SHEET)
        if not element.absent:  # An item that is struck out still takes its number.
            self._count(tag, given)
            self._write("\n\n" if tag in _BLOCKS else _BREAK if tag == "br" else "")
        self._open.append(element)

    def _end(self) -> None:
        element = self._open.pop()
        del self._lists[element.lists :]
        if element.tag in _BLOCKS and not element.absent:
            self._write("\n\n")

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

    def _text(self, data: str) -> None:
        element = self._open[-1]
        if element.absent or element.struck:
            self._write("" if element.absent else data, STRUCK)
            return
        hidden = element.invisible or element.clear or element.sizeless
        unseen = Remark.HIDDEN if hidden else element.paint.verdict()
        if data.strip() and unseen:
            self.remarks.add(unseen)
        if data.strip() and unseen and unseen is not Remark.FAINT:
            self._write("" if element.sizeless else gap(unseen))
            return
        if data.strip() and element.displaced:
            self.remarks.add(Remark.DISPLACED)
        if element.script:
            data = _SCRIPTS[element.script](data)
        for open_list in reversed(self._lists) if data.strip() else ():
            if open_list.label:
                data, open_list.label = open_list.label + data.lstrip(), ""
        self._write(data)

    def _write(self, text: str, script: str = "") -> None:
        self.parts.append((text, script))


def _style(given: dict[str, str | None], inherited: str) -> str:
    """A style that is unknown here is passed on, so that `numeral` remarks on it."""
    if named := _LIST_STYLE.search(given.get("style") or ""):
        return _LIST_STYLES.get(named[1].lower(), named[1].lower())
    return _LIST_STYLES.get(given.get("type") or "", inherited)


def _whole(text: str | None) -> int | None:
    return int(text[:9]) if text and text.isdecimal() else None


def _old_colour(stated: str | None) -> str:
    """An attribute knows no opacity. Its digits are filled up with zeros, and cut in three."""
    stated = (stated or "").strip().lower()
    if not (found := _OLD_COLOUR.fullmatch(stated)):
        return "" if stated == "transparent" else stated
    size = -(-len(found[1]) // 3)
    return "#" + "".join(found[1].ljust(3 * size, "0")[at * size :][:2] for at in range(3))


def _presumed(tag: str, given: dict[str, str | None]) -> dict[str, str]:
    """The style that a tag and its attributes stand for, which any rule overrules."""
    stated = {
        "display": "none" * ("hidden" in given),
        "text-decoration": "line-through" * (tag in _STRUCK),
        "color": "#00e"
        if tag == "a" and "href" in given
        else "black"
        if tag == "mark"
        else _old_colour(given.get("text" if tag == "body" else "color")),
        "background": "yellow" if tag == "mark" else _old_colour(given.get("bgcolor")),
        "background-image": given.get("background") if tag in ("body", "table", "tr", "td", "th") else None,
    }
    return {name: value.lower() for name, value in stated.items() if value}
