"""The visible text of Markdown. It is rendered first, so that Markdown and embedded HTML read alike."""

import re
from html.parser import HTMLParser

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

_VOID = {"br", "hr", "wbr", "img", "input", "meta", "link", "col", "source"}
_NEVER_CLOSED = {"br", "hr", "wbr", "p", "li", "tr", "td", "th"}
_UNSEEN = {"script", "style", "template", "head", "title"}
_STRUCK = {"del", "s", "strike"}
_SCRIPTS = {"sup": superscript, "sub": subscript}
_LIST_STYLES = {"a": "lowerLetter", "A": "upperLetter", "i": "lowerRoman", "I": "upperRoman"}
_REMARKS = {"img": Remark.PICTURE, "table": Remark.TABLE} | dict.fromkeys(_STRUCK, Remark.STRUCK)
_BLOCKS = {
    *("address", "article", "aside", "blockquote", "caption", "center", "dd", "details", "div", "dl", "dt"),
    *("figcaption", "figure", "footer", "h1", "h2", "h3", "h4", "h5", "h6", "header", "hr", "li", "main"),
    *("nav", "ol", "p", "pre", "section", "summary", "table", "td", "th", "tr", "ul"),
}


def read_markdown(source: str) -> Document:
    """The numbers of a list stay as they were typed, since they number clauses."""
    parser = MarkdownIt().enable(["table", "strikethrough"])
    blocks = parser.parse(_protect_placeholders(_FRONT_MATTER.sub("", source)))
    for block in blocks:
        if block.type == "list_item_open" and block.info:
            block.attrSet("data-number", f"{block.info}{block.markup} ")
    page = _Page()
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
            or (tag["name"].lower() in closed and rest in ("", "hidden", "open"))
        )
        return tag[0] if real else _LITERAL_BRACKET + tag[0][1:]

    return _START_TAG.sub(protect, source)


class _Page(HTMLParser):
    def __init__(self) -> None:
        super().__init__()
        self.parts: list[str] = []
        self.remarks: set[Remark] = set()
        self._open: list[tuple[str, bool]] = []
        """The enclosing elements, and for each whether its content is hidden."""
        self._lists: list[tuple[int, str]] = []
        """For each enclosing list its next number, and the style of its numbers if it has any."""
        self._number = ""
        """A list item's number, which waits for the item's first words."""

    @property
    def _hidden(self) -> bool:
        return bool(self._open) and self._open[-1][1]

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        given = dict(attrs)
        hidden = "hidden" in given or bool(_HIDING_STYLE.search(given.get("style") or ""))
        hides = hidden or tag in _UNSEEN or tag in _STRUCK
        if not self._hidden and (remark := Remark.HIDDEN if hidden else _REMARKS.get(tag)):
            self.remarks.add(remark)
        if tag not in _VOID:
            self._open.append((tag, hides or self._hidden))
        if not self._hidden:
            self.parts.append("\n\n" if tag in _BLOCKS else " " if tag == "br" else "")
            self._number += given.get("data-number") or self._counted(tag, given)

    def _counted(self, tag: str, given: dict[str, str | None]) -> str:
        """The number that a browser gives an item of an HTML list."""
        if tag in ("ol", "ul"):
            start, style = given.get("start") or "", _LIST_STYLES.get(given.get("type") or "", "decimal")
            self._lists.append((int(start[:9]) if start.isdecimal() else 1, style if tag == "ol" else ""))
        elif tag == "li" and self._lists and self._lists[-1][1]:
            count, style = self._lists[-1]
            self._lists[-1] = count + 1, style
            return f"{numeral(count, style, 'en', self.remarks)}. "
        return ""

    def handle_endtag(self, tag: str) -> None:
        if tag in _BLOCKS and not self._hidden:
            self.parts.append("\n\n")
            if tag in ("ol", "ul"):
                del self._lists[-1:]
        for depth in reversed(range(len(self._open))):
            if self._open[depth][0] == tag:
                del self._open[depth:]
                break

    def handle_comment(self, data: str) -> None:
        self.remarks.add(Remark.COMMENT)

    def handle_data(self, data: str) -> None:
        if self._hidden:
            return
        if script := next((_SCRIPTS[tag] for tag, _ in self._open if tag in _SCRIPTS), None):
            data = script(data)
        if self._number and data.strip():
            data, self._number = self._number + data.lstrip(), ""
        self.parts.append(data)
