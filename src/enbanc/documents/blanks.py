"""Keeps a form's blanks from being taken for Markdown's mark-up."""

import re
from collections import defaultdict

from markdown_it.rules_block import StateBlock, reference

LITERAL_BRACKET = "\ufdd0"
"""A noncharacter that stands for the `<` of a blank while the text is parsed."""
_ATTRIBUTE = re.compile(r"""\w=|=\s*["']""")
_TAG = re.compile(r"(?<!\]\()<(?P<end>/?)(?P<name>[A-Za-z][A-Za-z0-9-]*)(?P<rest>[\s/][^<>]*)?>")
_NEVER_CLOSED = {"br", "hr", "wbr", "p", "li", "tr", "td", "th"}
_ALSO_BLANKS = {"title", "address", "time"}
_SWITCHES = ("hidden", "open", "reversed")
_USUAL_BLANK = (
    r"[\w'\u2019-]+(?: [\w'\u2019-]+){0,2}\]:\s*"
    rf"{LITERAL_BRACKET}(?i:name|company|party|address|date|title|amount|number|signature|email|insert)>"
    r"""(?![ \t]*\n?[ \t>]*["'(])"""
)
"""Any other word there may be a hidden comment, and so may a longer label, or a link's title after it."""
_BLANK_OR_FOOTNOTE = re.compile(
    rf"\[(?:\^|(?!//|comment\])(?:[^\]]*\]:\s*(?:__|\\_|\.{{3}}|[\u2026\[])|{_USUAL_BLANK}))"
)


def protect_blanks(source: str) -> str:
    """`<Company Name>` and `<address>` are blanks to fill in. Real tags are closed, or set an attribute.

    Browsers forgive a missing end, so any end tag of its spelling will do, unless the name suits a blank.
    """
    closed = _closed(source)
    ended = {tag["name"] for tag in _TAG.finditer(source) if tag["end"]}
    names = set(map(str.lower, ended))

    def protect(tag: re.Match[str]) -> str:
        name, rest = tag["name"].lower(), _rest(tag)
        if rest in _SWITCHES:
            real = name in names or name in _NEVER_CLOSED
        elif rest:
            real = rest == "/" or bool(_ATTRIBUTE.search(rest))
        else:
            real = tag.start() in closed or name in _NEVER_CLOSED
            real |= tag["name"] in ended and name not in _ALSO_BLANKS
        return tag[0] if real or tag["end"] else LITERAL_BRACKET + tag[0][1:]

    return _TAG.sub(protect, source)


def _closed(source: str) -> set[int]:
    """The start tags that an end tag closes, by their place. It takes the last of its own spelling first."""
    closed = set()
    waiting: dict[str, dict[str, list[int]]] = defaultdict(dict)
    for tag in _TAG.finditer(source):
        name, rest = tag["name"], _rest(tag)
        spellings = waiting[name.lower()]
        if source[tag.start() - 1 : tag.start()] == source[tag.end() : tag.end() + 1] == "`":
            continue
        if tag["end"]:
            if places := spellings.get(name) or next(filter(None, spellings.values()), None):
                closed.add(places.pop())
        elif rest in ("", *_SWITCHES) or (_ATTRIBUTE.search(rest) and rest[-1] != "/"):
            spellings.setdefault(name, []).append(tag.start())
    return closed


def _rest(tag: re.Match[str]) -> str:
    return (tag["rest"] or "").strip().lower()


def definition(state: StateBlock, line: int, end: int, silent: bool) -> bool:
    """Markdown's rule for a link's definition, but `[Tenant]: ____` and `[^1]: Ibid.` are shown.

    Each is a paragraph of its own, or the definitions and comments below it would be shown as more of it.
    """
    if silent or not _BLANK_OR_FOOTNOTE.match(state.src, state.bMarks[line] + state.tShift[line]):
        return reference(state, line, end, silent)
    defined, state.env = state.env, {}
    found = reference(state, line, end, silent)
    state.env = defined
    if found:
        state.push("paragraph_open", "p", 1)
        state.push("inline", "", 0).content = state.getLines(line, state.line, state.blkIndent, False).strip()
        state.push("paragraph_close", "p", -1)
    return found
