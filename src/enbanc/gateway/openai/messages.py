"""A conversation as one text. The models continue text and know no roles."""

import unicodedata

from enbanc.gateway.openai.shapes import Message

_PARAGRAPH = "\n\n"
_BINDS_TO_NEXT = "([{“‘-–—/$€£"
_BINDS_TO_PREVIOUS = ".,;:!?)]}”’'-–—/%…"


def as_prompt(messages: list[Message]) -> str:
    """An assistant's message continues the line before it. Any other starts a new paragraph."""
    pieces: list[str] = []
    for message in messages:
        parts = [message.content] if isinstance(message.content, str) else [p.text for p in message.content]
        for index, text in enumerate(filter(None, parts)):
            if not pieces:
                seam = ""
            elif index:
                seam = "" if pieces[-1][-1].isspace() or text[0].isspace() else _PARAGRAPH
            elif message.role == "assistant":
                seam = " " if _lost_a_space(pieces[-1][-1], text[0]) else ""
            else:
                seam = _PARAGRAPH
            pieces += [seam, text]
    return "".join(pieces)


def _lost_a_space(left: str, right: str) -> bool:
    """Clients strip replies. East Asian wide characters are written with no spaces."""
    if any(side.isspace() or unicodedata.east_asian_width(side) in ("W", "F") for side in (left, right)):
        return False
    return left not in _BINDS_TO_NEXT and right not in _BINDS_TO_PREVIOUS
