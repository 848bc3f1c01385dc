"""The HTML that Markdown may hold. Whatever could hide text is refused, since viewers differ on it."""

import html
import re
from typing import NamedTuple

from enbanc.documents.document import Refused

TAG = re.compile(
    r"""<(?P<end>/?)(?P<name>[A-Za-z][\w-]*+(?::\w+)?)(?=[\s/>])(?P<rest>(?:=\s*"[^"]*"|=\s*'[^']*'|[^<>])*+)>"""
)
VOID = {"br", "col", "hr", "img", "source", "wbr"}
END_IMPLIED = {"colgroup", "p", "li", "dd", "dt", "tr", "td", "th", "thead", "tbody", "tfoot"}
BLOCKS = END_IMPLIED | {
    *("article", "blockquote", "caption", "center", "details", "div", "dl", "figcaption", "figure"),
    *("h1", "h2", "h3", "h4", "h5", "h6", "hr", "ol", "pre", "section", "summary", "table", "ul"),
}
_STRUCK = {"del", "s", "strike"}
_INLINE = {
    *("a", "abbr", "b", "big", "cite", "code", "em", "i", "ins", "kbd", "mark", "picture", "samp", "small"),
    *("span", "strong", "sub", "sup", "tt", "u", "var"),
}
_KNOWN = VOID | BLOCKS | _STRUCK | _INLINE
_NEVER_BLANKS = {"script", "style", "textarea"}
"""Markdown does not look for mark-up in their content."""
_SWITCHES = {"hidden", "open", "reversed", "noshade", "nowrap", "markdown"}
_ATTRIBUTE = re.compile(r"""([^\s=/]+)(?:\s*=\s*(?:"([^"]*)"|'([^']*)'|(\S*)))?""")
_HARMLESS_ATTRIBUTE = re.compile(
    "align|border|cell(padding|spacing)|cite|class|(col|row)span|datetime|dir|height|href|id|lang|markdown"
    "|name|nowrap|open|rel|reversed|role|scope|start|style|target|title|type|valign|value|width|(aria|data)-.*"
)
_HARMLESS_STYLE = re.compile(
    r"(text-(align|decoration(-line)?)|font-(weight|style|family)|list-style(-type)?|(page-)?break-\w+):.*"
    r"|border(-(top|right|bottom|left|collapse))?:.*"
    r"|((margin|padding)(-\w+)?|text-indent|(max-)?width):[\w\s.%]*",
    re.DOTALL,
)
_SAVE_AGAIN = "Remove it, or save the file as .docx or .txt"


class Tag(NamedTuple):
    name: str
    ends: bool = False
    given: dict[str, str] = {}  # noqa: RUF012
    """Its attributes, and the properties of its style."""

    @property
    def strikes(self) -> bool:
        decoration = self.given.get("text-decoration-line") or self.given.get("text-decoration", "")
        return "line-through" in decoration or (self.name in _STRUCK and not decoration)


def is_blank(found: re.Match[str]) -> bool:
    """`<Company Name>` and `<address>` are for filling in. A tag sets an attribute, or has a known name."""
    name, rest = found["name"].lower(), found["rest"].strip().lower()
    if found["end"] or rest == "/" or re.search(r"\w\s*=", rest):
        return False
    if rest and not _SWITCHES.intersection(rest.split()):
        return True
    return name not in _KNOWN | _NEVER_BLANKS


def parse(found: re.Match[str], line: int) -> Tag:
    name = found["name"].lower()
    if name not in _KNOWN:
        raise Refused(line, f"the tag <{found['end']}{found['name']}> is not supported. {_SAVE_AGAIN}")
    if name in VOID or found["end"]:  # It has no content to hide.
        return Tag(name, name not in VOID)
    given = {key.lower(): html.unescape("".join(value)) for key, *value in _ATTRIBUTE.findall(found["rest"])}
    for key in given:
        if not _HARMLESS_ATTRIBUTE.fullmatch(key):
            raise Refused(line, f"the attribute `{key[:40]}` is not supported. {_SAVE_AGAIN}")
    for declaration in filter(str.strip, given.get("style", "").lower().split(";")):
        key, _, value = (part.strip() for part in declaration.partition(":"))
        if not _HARMLESS_STYLE.fullmatch(f"{key}:{value}"):
            raise Refused(line, f"the style `{declaration.strip()[:40]}` is not supported. {_SAVE_AGAIN}")
        given[key] = value
    return Tag(name, given=given)
