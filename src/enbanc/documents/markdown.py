"""The text of CommonMark with tables, `~~` and plain HTML. What viewers may show otherwise is refused."""

import html
import re
from collections import defaultdict
from dataclasses import dataclass
from operator import attrgetter
from typing import NamedTuple

from markdown_it import MarkdownIt
from markdown_it.rules_block import StateBlock, html_block, reference
from markdown_it.token import Token

from enbanc.documents import tags
from enbanc.documents.document import Document, Refused, Remark, finished
from enbanc.documents.numerals import numeral
from enbanc.documents.scripts import subscript, superscript
from enbanc.documents.struck import STRUCK, Piece, closed_up
from enbanc.documents.tags import TAG, Tag

_FRONT_MATTER = re.compile(
    r"""\A\s*(?:
        ---[ \t]*\n (?=[ \t]*\S|(?:[ \t]*(?:\#.*)?\n)*\S+:) (?:.*\n)*? (?:---|\.\.\.)  # YAML
      | \+\+\+[ \t]*\n (?:.*\n)*? \+\+\+  # TOML
    )[ \t]*(?:\n|\Z)""",
    re.VERBOSE,
)
"""After a blank line, `---` is a rule unless a key follows."""
_MARK_UP = re.compile(rf"(?P<comment><!--(?:-?>|.*?--!?>))|(?P<odd><[!?])|{TAG.pattern}", re.DOTALL)
_ADDRESS = re.compile(r"#|.*/|mailto:|.*\w\.\w")
_SHOWN = re.compile(r"\[(?:\^|(?!//|comment\])[^\]\n]*\]:\s*(?:__|\\_|\.{3}|[\u2026\[]))")
_BRACKETED = re.compile(r"\]:\s*<")
_BREAK = "\x1d"
"""White space that stands for `<br>`, which makes no blank line with a line end beside it."""
_SPACE = re.compile(r"\s+")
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


def read_markdown(source: str, *, own_lines: bool = False) -> Document:
    """The numbers of a list stay as they were typed, since they number clauses."""
    parser = MarkdownIt(options_update={"inline_definitions": True, "store_labels": True})
    parser.enable(["table", "strikethrough"])
    parser.block.ruler.at("html_block", _html_block, {"alt": ["paragraph", "reference", "blockquote"]})
    parser.block.ruler.at("reference", _reference)
    reader = _Reader()
    if _FRONT_MATTER.match(source):
        reader.remarks.add(Remark.FRONT_MATTER)
    reader.read(parser.parse(_FRONT_MATTER.sub(lambda found: "\n" * found[0].count("\n"), source)))
    text = "".join(text for text, _ in closed_up(reader.parts, reader.remarks))
    return finished(_SPACE.sub(_with_break, text), reader.remarks, own_lines=own_lines)


def _with_break(space: re.Match[str]) -> str:
    return "\n" if _BREAK in space[0] and "\n" not in space[0] else space[0]


def _html_block(state: StateBlock, line: int, end: int, silent: bool) -> bool:
    """A line that begins with a blank is a paragraph."""
    found = TAG.match(state.src, state.bMarks[line] + state.tShift[line])
    return not (found and tags.is_blank(found)) and html_block(state, line, end, silent)


def _reference(state: StateBlock, line: int, end: int, silent: bool) -> bool:
    """`[Tenant]: ____` and `[^1]: Ibid.` have the form of a link's definition, but each is a paragraph.

    It ends where that would, or the definitions and comments below it would be shown as more of it.
    """
    shown = _SHOWN.match(state.src, state.bMarks[line] + state.tShift[line])
    env, state.env = state.env, {} if shown else state.env
    found = reference(state, line, end, silent)
    state.env = env
    if found and not silent:
        token = state.tokens[-1]
        token.content = state.getLines(line, state.line, state.blkIndent, False).strip()
        if shown:
            token.type, token.children = "inline", []
            state.tokens.insert(-1, Token("paragraph_open", "p", 1))
            state.tokens.append(Token("paragraph_close", "p", -1))
    return found


@dataclass
class _List:
    count: int
    """The next item's."""
    step: int
    style: str
    """That of its numbers, if it has any."""
    label: str = ""
    """The open item's, which waits for the item's first words."""


class _Start(NamedTuple):
    tag: Tag
    written: str
    line: int
    within: Token | None
    """The Markdown block around it."""

    @property
    def changes_text(self) -> bool:
        return self.tag.strikes or self.tag.name in _SCRIPTS


class _Reader:
    """Only strikes, scripts and lists change the text, so it matters little how other tags are nested."""

    def __init__(self) -> None:
        self.parts: list[Piece] = []
        self.remarks: set[Remark] = set()
        self._blocks: list[Token | None] = [None]
        self._unclosed: dict[str, list[_Start]] = defaultdict(list)
        self._lists: list[_List] = []
        self._strikes = 0
        self._scripts: list[str] = []

    def read(self, blocks: list[Token]) -> None:
        used = {child.meta.get("label") for block in blocks for child in block.children or ()}
        for block in blocks:
            line = block.map[0] + 1 if block.map else 0
            if block.type == "inline":
                self._inline(block, line)
            elif block.type == "html_block":
                self._html(block.content, line)
            elif block.type == "definition":
                self._definition(block, line, used=block.meta["id"] in used)
            else:
                self._block(block)
        for start in sorted(
            (each for starts in self._unclosed.values() for each in starts), key=attrgetter("line")
        ):
            may_be_blank = not start.tag.given and start.tag.name not in tags.END_IMPLIED
            if start.changes_text or may_be_blank:
                advice = f"Close it, or write \\{start.written[:40]} if it is a blank to fill in"
                raise Refused(start.line, f"<{start.tag.name}> is never closed. {advice}")

    def _block(self, token: Token) -> None:
        if token.nesting < 0:
            self._blocks.pop()
            self._end(Tag(token.tag))
            return
        self._begin(Tag(token.tag if token.nesting else "pre"))
        if token.nesting:
            self._blocks.append(token)
        else:
            self._text(token.content)
            self._end(Tag("pre"))
        if token.type == "list_item_open" and token.info and self._lists:
            self._lists[-1].label = f"{token.info}{token.markup} "

    def _inline(self, block: Token, line: int) -> None:
        at = 0
        for token in block.children or ():
            if token.type == "html_inline":
                before, at = at, max(at, block.content.find(token.content, at))
                line += block.content.count("\n", before, at)
                self._html(token.content, line)
                at += 1
            elif token.type in ("softbreak", "hardbreak"):
                self._text("\n")
            elif token.tag in ("s", "img"):
                (self._end if token.nesting < 0 else self._begin)(Tag(token.tag))
            else:
                self._text(token.content)

    def _definition(self, token: Token, line: int, *, used: bool) -> None:
        label, target = token.meta["label"], token.meta["url"]
        if label in ("//", "comment"):
            self.remarks.add(Remark.COMMENT)
        elif not _ADDRESS.match(target):
            if not used or _BRACKETED.search(token.content):
                advice = f"Write \\[{label[:40]}]: to show it, or delete it"
                raise Refused(line, f"viewers hide this line, as the address of a link. {advice}")
            self.remarks.add(Remark.DEFINITION)

    def _html(self, source: str, line: int) -> None:
        at = 0
        for found in _MARK_UP.finditer(source):
            self._text(html.unescape(source[at : found.start()]))
            line += source.count("\n", at, found.start())
            if found["comment"]:
                self.remarks.add(Remark.COMMENT)
            elif found["odd"]:
                raise Refused(line, f"{found[0]} begins no comment that ends. End it with -->, or remove it")
            elif tags.is_blank(found):
                self._text(html.unescape(found[0]))
            else:
                self._tag(_Start(tags.parse(found, line), found[0], line, self._blocks[-1]))
            line, at = line + found[0].count("\n"), found.end()
        self._text(html.unescape(source[at:]))

    def _tag(self, this: _Start) -> None:
        starts = self._unclosed[this.tag.name]
        if not this.tag.ends:
            self._begin(this.tag)
            starts.extend([] if this.tag.name in tags.VOID else [this])
        elif starts and (starts[-1].within is this.within or not starts[-1].changes_text):
            self._end(starts.pop().tag)
        elif starts:
            advice = "Close it there, and open it again in the next"
            raise Refused(starts[-1].line, f"<{this.tag.name}> runs on beyond its paragraph. {advice}")
        elif this.changes_text:
            raise Refused(this.line, f"</{this.tag.name}> closes nothing. Remove it, or mend its start")
        else:
            self._write("\n\n" * (this.tag.name in tags.BLOCKS))

    def _begin(self, tag: Tag) -> None:
        remark = Remark.STRUCK if tag.strikes else _REMARKS.get(tag.name)
        if remark and not self._strikes:
            self.remarks.add(remark)
        self._strikes += tag.strikes
        self._scripts.extend({tag.name} & _SCRIPTS.keys())
        self._count(tag.name, tag.given)  # An item that is struck out still takes its number.
        self._write("\n\n" if tag.name in tags.BLOCKS else _BREAK * (tag.name == "br"))

    def _end(self, tag: Tag) -> None:
        self._strikes -= tag.strikes
        if tag.name in _SCRIPTS:
            self._scripts.remove(tag.name)
        if tag.name in ("ol", "ul"):
            del self._lists[-1:]
        self._write("\n\n" * (tag.name in tags.BLOCKS))

    def _count(self, name: str, given: dict[str, str]) -> None:
        """Number the items of lists as a browser does."""
        if name in ("ol", "ul"):
            style, start = _style(given, "decimal" if name == "ol" else ""), _whole(given.get("start"))
            if "reversed" in given and start is None:
                self.remarks.add(Remark.NUMERALS)
            step = -1 if "reversed" in given and start is not None else 1
            self._lists.append(_List(1 if start is None else start, step, style))
        elif name == "li" and self._lists:
            open_list, stated = self._lists[-1], _whole(given.get("value"))
            count, style = open_list.count if stated is None else stated, _style(given, open_list.style)
            open_list.count = count + open_list.step
            open_list.label = style and f"{numeral(count, style, 'en', self.remarks)}. "

    def _text(self, data: str) -> None:
        if self._strikes:
            self._write(data, STRUCK)
            return
        if self._scripts:
            data = _SCRIPTS[self._scripts[0]](data)
        for open_list in reversed(self._lists) if data.strip() else ():
            if open_list.label:
                data, open_list.label = open_list.label + data.lstrip(), ""
        self._write(data)

    def _write(self, text: str, script: str = "") -> None:
        self.parts.append((text, script))


def _style(given: dict[str, str], inherited: str) -> str:
    """A style that is unknown here is passed on, so that `numeral` remarks on it."""
    stated = given.get("list-style-type") or given.get("list-style", "")
    if named := next((word for word in stated.split() if word not in ("inside", "outside")), None):
        return _LIST_STYLES.get(named, named)
    return _LIST_STYLES.get(given.get("type", ""), inherited)


def _whole(text: str | None) -> int | None:
    return int(text[:9]) if text and text.isdecimal() else None
