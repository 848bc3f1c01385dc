"""How the page and `enbanc generate` put a precedent and a lawyer's words to models that follow instructions.

Nothing of hers comes before the precedent, so the firms can keep a published one read in each layout.
A session stores its messages, so a change here leaves earlier drafts as they were.
"""

import re
from collections.abc import Sequence

from enbanc.domain.turn import Turn

_AFTER_PRECEDENT = "\n\nFollow the precedent above.\n"
_AFTER_REVISION = "\n\nReply with the revised clause only."
_OURS = re.compile("|".join(map(re.escape, (_AFTER_PRECEDENT, _AFTER_REVISION))))
LAYOUTS = {
    "instruct": (Turn("user", "{precedent}" + _AFTER_PRECEDENT + "{words}"),),
    # A redline is drawn against the assistant's earlier message.
    "revise": (
        Turn("user", "Give me the clause to revise."),
        Turn("assistant", "{precedent}"),
        Turn("user", "{words}" + _AFTER_REVISION),
    ),
}


def lay_out(layout: str, precedent: str, words: str) -> list[Turn]:
    """Without a precedent, the words are the only message."""
    if not precedent.strip():
        return [Turn("user", words.strip())]
    slots = {"precedent": precedent.strip(), "words": words.strip()}
    return [Turn(turn.role, turn.content.format_map(slots)) for turn in LAYOUTS[layout]]


def is_revision(messages: Sequence[Turn]) -> bool:
    return len(messages) > 1 and messages[0] == LAYOUTS["revise"][0]


def precedent_at(messages: Sequence[Turn]) -> int:
    """The index of the message at whose start a precedent would be."""
    return int(is_revision(messages))


def without_layout(messages: Sequence[Turn]) -> list[str]:
    """What each message holds of the user's."""
    return ["\n\n".join(filter(None, parts(each.content))) for each in messages[precedent_at(messages) :]]


def own_words(content: str) -> str:
    """A user's message without what a layout puts before and after her words."""
    return content.rpartition(_AFTER_PRECEDENT)[2].removesuffix(_AFTER_REVISION)


def parts(content: str) -> list[str]:
    """A message's precedent and her words, apart and without what a layout puts between and after them."""
    return _OURS.split(content)
