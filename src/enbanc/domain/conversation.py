"""How a conversation is put to a roster's chat template, so that none of it is lost.

Nothing here knows any template. Each answer comes from rendering the one that the roster has.
"""

import datetime
import itertools
import re
import secrets
from collections.abc import Sequence
from typing import TYPE_CHECKING

from enbanc.domain.turn import TemplateKwargs, Turn

if TYPE_CHECKING:
    from enbanc.domain.template import Template

_SECRET = secrets.token_hex(8)
_TAG = re.compile(rf"q{_SECRET}n(\d+)z", re.IGNORECASE)
_ANY_DAY = datetime.date(2000, 1, 1)
_THOUGHT_END = "</think>"


class ChatFormat:
    def __init__(self, template: "Template") -> None:
        self._template = template

    def require_servable(self) -> None:
        """Raises ValueError if even the simplest instruction would go wrong."""
        self.arranged([Turn("user", "Draft a clause.")], _ANY_DAY, {})

    def arranged(
        self, messages: Sequence[Turn], date: datetime.date, variables: TemplateKwargs
    ) -> Sequence[Turn]:
        """The messages in the first arrangement of which the template keeps all. Raises ValueError.

        Many templates take one system message, at the start, and some take none.
        """
        try:
            self._require_whole(messages, date, variables)
        except ValueError:
            leading = len(list(itertools.takewhile(lambda each: each.role == "system", messages)))
            for kept in (
                dict.fromkeys((leading, 0)) if any(each.role == "system" for each in messages) else ()
            ):
                try:
                    self._require_whole(joined := _joined(messages, kept), date, variables)
                except ValueError:
                    continue
                return joined
            raise
        return messages

    def _require_whole(self, messages: Sequence[Turn], date: datetime.date, variables: TemplateKwargs) -> str:
        """Renders them with a tag at each end of each, since their words may also occur elsewhere."""
        tagged = [_tagged(each, number) for number, each in enumerate(messages)]
        rendered = self._template.render(tagged, date, **variables)
        found = set(map(int, _TAG.findall(rendered)))
        for number, message in enumerate(messages):
            if message.content.strip() and not {2 * number, 2 * number + 1} <= found:
                raise ValueError(
                    f"the chat template leaves out all or part of message {number + 1} ({message.role}), "
                    "so the models would not read it"
                )
        return rendered


def _tagged(message: Turn, number: int) -> Turn:
    """A template may drop a thought from an answer, as its models were trained."""
    if not message.content.strip():
        return message
    cut = (
        message.content.rpartition(_THOUGHT_END) if message.role == "assistant" else ("", "", message.content)
    )
    first, last = (f"q{_SECRET}n{each}z" for each in (2 * number, 2 * number + 1))
    return Turn(message.role, f"{cut[0]}{cut[1]}{first}{cut[2]}{last}")


def _joined(messages: Sequence[Turn], kept: int) -> list[Turn]:
    """The first `kept` become one system message. Any other system message joins the user's beside it."""
    joined = [Turn("system", _paragraphs(messages[:kept]))] if kept else []
    for answers, run in itertools.groupby(messages[kept:], lambda each: each.role == "assistant"):
        turns = list(run)
        joined += turns if answers else [Turn("user", _paragraphs(turns))]
    return joined


def _paragraphs(messages: Sequence[Turn]) -> str:
    return "\n\n".join(each.content for each in messages if each.content.strip())
