"""How a conversation is put to a roster's chat template, so that none of it is lost, and how it is answered.

Nothing here knows any template. Each answer comes from rendering the one that the roster has.
"""

import contextlib
import datetime
import itertools
import re
import secrets
from collections.abc import Sequence
from typing import TYPE_CHECKING, NamedTuple

from msgspec.structs import replace

from enbanc.domain.switches import ANY_DAY, SwitchError, Switches, turns_thinking_off
from enbanc.domain.thought import Thought
from enbanc.domain.turn import Effort, TemplateKwargs, Turn

if TYPE_CHECKING:
    from enbanc.domain.template import Template

_SECRET = secrets.randbits(64)
_TAG = re.compile(rf"{_SECRET}\.(\d+)\.")


class Plan(NamedTuple):
    """What the template is to be given, and what the output then starts with."""

    messages: Sequence[Turn]
    variables: TemplateKwargs
    thought: Thought | None = None
    thinks: bool = False
    """Whether a thought is to be expected, and not just possible."""


class ChatFormat:
    def __init__(self, template: "Template", switches: Switches) -> None:
        self._template, self.switches, self._marks = template, switches, switches.marks

    def require_servable(self) -> None:
        """Raises ValueError if even the simplest instruction would go wrong."""
        self.plan([Turn("user", "Draft a clause.")], ANY_DAY, {})

    def plan(
        self,
        messages: Sequence[Turn],
        date: datetime.date,
        given: TemplateKwargs,
        effort: Effort | None = None,
    ) -> Plan:
        """Raises ValueError if the models would not read every message, heed every switch, or answer."""
        variables = self.switches.settled(given, effort)
        messages, rendered = self._arranged(messages, date, variables)
        marks, last = self._marks, messages[-1]
        if last.role == "assistant" and last.content.strip():
            if not self.without_thought(last.content).strip() and marks.closing not in last.content:
                return Plan(messages, variables, replace(marks, opened=True), thinks=True)
            # These are a clause's words, so a thought that the template has opened must close before them.
            if rendered.partition(_tag(2 * len(messages) - 2))[0].rstrip().endswith(marks.opening):
                messages = [*messages[:-1], Turn(last.role, f"{marks.closing}\n\n{last.content}")]
            return Plan(messages, variables)
        self.switches.require_answerable(variables)
        if rendered.rstrip().endswith(marks.closing):
            return Plan(messages, variables)
        if any(itertools.starmap(turns_thinking_off, variables.items())) and self.switches.closes_thought(
            variables
        ):
            field = "reasoning_effort" if effort else "chat_template_kwargs"
            raise SwitchError(f"{field} cannot turn thinking off: a message turns it on again", field)
        opened = rendered.rstrip().endswith(marks.opening)
        thinks = opened or self.switches.thinks(variables) is not False
        return Plan(messages, variables, replace(marks, opened=opened), thinks)

    def without_thought(self, answer: str) -> str:
        """What an assistant's message has of the clause."""
        if not answer.lstrip().startswith(self._marks.opening):
            return answer
        return answer.partition(self._marks.closing)[2].lstrip()

    def _arranged(
        self, messages: Sequence[Turn], date: datetime.date, variables: TemplateKwargs
    ) -> tuple[Sequence[Turn], str]:
        """The first arrangement of which the template keeps every message, and its tagged rendering.

        Many templates take one system message, at the start, and some take none.
        """
        try:
            return messages, self._require_whole(messages, date, variables)
        except ValueError:
            leading = len(list(itertools.takewhile(lambda each: each.role == "system", messages)))
            for kept in (
                dict.fromkeys((leading, 0)) if any(each.role == "system" for each in messages) else ()
            ):
                with contextlib.suppress(ValueError):
                    return (joined := _joined(messages, kept)), self._require_whole(joined, date, variables)
            raise

    def _require_whole(self, messages: Sequence[Turn], date: datetime.date, variables: TemplateKwargs) -> str:
        """Renders them with a tag at each end of each, since their words may also occur elsewhere."""
        tagged = [_tagged(each, number, self._marks.closing) for number, each in enumerate(messages)]
        rendered = self._template.render(tagged, date, **variables)
        found = set(map(int, _TAG.findall(rendered)))
        for number, message in enumerate(messages):
            if message.content.strip() and not {2 * number, 2 * number + 1} <= found:
                raise ValueError(
                    f"the chat template leaves out all or part of message {number + 1} ({message.role}), "
                    "so the models would not read it"
                )
        return rendered


def _tag(number: int) -> str:
    return f"{_SECRET}.{number}."


def _tagged(message: Turn, number: int, closing: str) -> Turn:
    """A template may drop a thought from an answer, as its models were trained."""
    if not (text := message.content).strip():
        return message
    thought, mark, words = text.rpartition(closing) if message.role == "assistant" else ("", "", text)
    return Turn(message.role, f"{thought}{mark}{_tag(2 * number)}{words}{_tag(2 * number + 1)}")


def _joined(messages: Sequence[Turn], kept: int) -> list[Turn]:
    """The first `kept` become one system message. Any other system message joins the user's beside it."""
    joined = [Turn("system", _paragraphs(messages[:kept]))] if kept else []
    for answers, run in itertools.groupby(messages[kept:], lambda each: each.role == "assistant"):
        turns = list(run)
        joined += turns if answers else [Turn("user", _paragraphs(turns))]
    return joined


def _paragraphs(messages: Sequence[Turn]) -> str:
    return "\n\n".join(each.content for each in messages if each.content.strip())
