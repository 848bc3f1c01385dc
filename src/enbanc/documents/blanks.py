"""Keeps a form's blanks from being taken for Markdown's mark-up."""

import re
from collections import defaultdict

from markdown_it.rules_block import StateBlock, reference

LITERAL_BRACKET = "\ufdd0"
"""A noncharacter that stands for the `<` of a blank while the text is parsed."""
_ATTRIBUTE = re.compile(r"""\w=|=\s*["']""")
_TAG = re.compile(r"(?<!\]\()<(?P<end>/?)(?P<name>[A-Za-z][A-Za-z0-9-]*)(?P<rest>[\s/][^<>]*)?>")
_NEVER_CLOSED = {"br", "hr", "wbr", "p", "li", "tr", "td", "th"}
_SWITCHES = ("hidden", "open", "reversed")
_BLANK_OR_FOOTNOTE = re.compile(r"\[(?:\^|[^\]]*\]:\s*(?:__|\\_|\.{3}|[\u2026\[\ufdd0]))")


def protect_blanks(source: str) -> str:
    """`<Company Name>` and `<address>` are blanks to fill in. Real tags are closed, or set an attribute."""
    closed = _closed(source)
    names = set(closed.values())

    def protect(tag: re.Match[str]) -> str:
        name, rest = tag["name"].lower(), _rest(tag)
        if rest in _SWITCHES:
            real = name in names or name in _NEVER_CLOSED
        elif rest:
            real = rest == "/" or bool(_ATTRIBUTE.search(rest))
        else:
            real = tag.start() in closed or name in _NEVER_CLOSED
        return tag[0] if real or tag["end"] else LITERAL_BRACKET + tag[0][1:]

    return _TAG.sub(protect, source)


def _closed(source: str) -> dict[int, str]:
    """The start tags that an end tag closes, by their place. It takes the last of its own spelling first."""
    closed = {}
    waiting: dict[str, dict[str, list[int]]] = defaultdict(dict)
    for tag in _TAG.finditer(source):
        name, rest = tag["name"], _rest(tag)
        spellings = waiting[name.lower()]
        if source[tag.start() - 1 : tag.start()] == source[tag.end() : tag.end() + 1] == "`":
            continue
        if tag["end"]:
            if places := spellings.get(name) or next(filter(None, spellings.values()), None):
                closed[places.pop()] = name.lower()
        elif rest in ("", *_SWITCHES) or (_ATTRIBUTE.search(rest) and rest[-1] != "/"):
            spellings.setdefault(name, []).append(tag.start())
    return closed


def _rest(tag: re.Match[str]) -> str:
    return (tag["rest"] or "").strip().lower()


def definition(state: StateBlock, line: int, end: int, silent: bool) -> bool:
    """Markdown's rule for a link's definition, but `[Tenant]: ____` and `[^1]: Ibid.` are none."""
    shown = _BLANK_OR_FOOTNOTE.match(state.src, state.bMarks[line] + state.tShift[line])
    return not shown and reference(state, line, end, silent)
