"""What a chat template's variables do: above all, whether its models think before they answer.

Nothing here knows any template. Each answer comes from rendering the one that the roster has.
"""

import datetime
import functools
import json
import re
from collections.abc import Container, Iterable, Mapping
from typing import TYPE_CHECKING, Any, Literal

from enbanc.domain.thought import Thought
from enbanc.domain.turn import Effort, TemplateKwargs, Turn

if TYPE_CHECKING:
    from enbanc.domain.template import Template

ThinkingMode = Literal["off", "optional", "always"]
"""Whether a roster's models think unless they are told otherwise, and whether they can be."""
ANY_DAY = datetime.date(2000, 1, 1)
_OFF_AND_ON: dict[str, tuple[bool | str, bool | str]] = {
    "enable_thinking": (False, True),
    "thinking": (False, True),
    "reasoning_effort": ("none", "high"),
}
"""The names that templates give to their switch for thinking."""
_MARK = re.compile(r"</?((?:\w+:)?(?:think|thinking|thought))>|\[/?THINK\]")
_NO_SWITCH = "this roster's chat template has no switch for that"
_QUESTION, _ANSWER = "Draft a clause.", "The Buyer shall pay."


class SwitchError(ValueError):
    """A switch that would not take effect. `field` is the request's field that set it."""

    def __init__(self, message: str, field: str) -> None:
        super().__init__(message)
        self.field = field


def turns_thinking_off(name: str, value: object) -> bool:
    return name in _OFF_AND_ON and value == _OFF_AND_ON[name][0]


class Switches:
    def __init__(
        self, template: "Template", source: str, added: Iterable[str], banned: Container[str]
    ) -> None:
        """`added` are the names of the tokenizer's added tokens. The models never write those in `banned`."""
        self._template, self._words = template, set(re.findall(r"\w+", source))
        self._speaks_of_thoughts = bool(mark := _MARK.search(source))
        mark = mark or next(filter(None, map(_MARK.fullmatch, added)), None)
        name = mark[1] if mark else "think"
        self.marks = Thought(f"<{name}>", f"</{name}>") if name else Thought("[THINK]", "[/THINK]")
        self._has_marks = bool(mark)
        self._banned = [each for each in (self.marks.opening, self.marks.closing) if each in banned]
        self._cached_samples = functools.lru_cache(256)(self._render_samples)

    def thinks(self, variables: TemplateKwargs) -> bool | None:
        """None if the template speaks of thoughts, and leaves it to the models."""
        prompt = self._samples(variables)[0]
        if prompt.rstrip().endswith((self.marks.opening, self.marks.closing)):
            return prompt.rstrip().endswith(self.marks.opening)
        for name, values in _OFF_AND_ON.items():
            off, on = (self._samples({**variables, name: value})[0] for value in values)
            if off != on and prompt in (off, on):
                return prompt == on
        return None if self._speaks_of_thoughts else False

    @functools.cached_property
    def thinking(self) -> ThinkingMode:
        if self.thinks({}) is False:
            return "off"
        return "always" if self._turned_off({}) is None else "optional"

    def closes_thought(self, variables: TemplateKwargs) -> bool:
        return self._samples(variables)[0].rstrip().endswith(self.marks.closing)

    def settled(self, given: TemplateKwargs, effort: Effort | None) -> TemplateKwargs:
        """The variables that have this effort too. Raises SwitchError for any that would be ignored."""
        variables = given
        if effort == "none":
            if (off := self._turned_off(given)) is None:
                why = "chat_template_kwargs keeps it on" if self.thinking != "always" else _NO_SWITCH
                raise SwitchError(f"reasoning_effort cannot turn thinking off: {why}", "reasoning_effort")
            variables = off
        elif effort:
            variables = {"reasoning_effort": effort, **given}
            if variables["reasoning_effort"] != effort or not self._is_heeded("reasoning_effort", variables):
                message = (
                    f'reasoning_effort "{effort}" would have no effect with this roster\'s chat template'
                )
                raise SwitchError(message, "reasoning_effort")
        for name, value in given.items():
            if not self._is_heeded(name, variables):
                message = (
                    f"chat_template_kwargs: {name} = {json.dumps(value)} would have no effect with this "
                    "roster's chat template"
                )
                raise SwitchError(message, "chat_template_kwargs")
        return variables

    def _turned_off(self, given: TemplateKwargs) -> TemplateKwargs | None:
        options: list[Any] = [given, *({name: off, **given} for name, (off, _) in _OFF_AND_ON.items())]
        return next((each for each in options if self.thinks(each) is False), None)

    def _is_heeded(self, name: str, variables: TemplateKwargs) -> bool:
        """Whether the variable changes the prompt, or asks for what is done anyway."""
        value = variables[name]
        if turns_thinking_off(name, value) or (name in _OFF_AND_ON and value is True):
            return self.thinks(variables) is (value is True)
        other = not value if isinstance(value, bool) else value + 1 if isinstance(value, int) else "unknown"
        without = {each: variables[each] for each in variables if each != name}
        prompts = self._samples(variables)
        if prompts != self._samples(without) or prompts != self._samples({**without, name: other}):
            return True
        # Some take every level that they do not know for their default, which they then name.
        return name in self._words and value in re.findall(r"\w+", prompts[0].casefold())

    def require_answerable(self, variables: TemplateKwargs) -> None:
        """Raises ValueError if the models could not get to their clause, or it could not be told apart."""
        asked, answered = (each.partition(_QUESTION)[2] for each in self._samples(variables)[:2])
        lead, found, _ = answered.partition(_ANSWER)
        own = lead.removeprefix(asked).rpartition(self.marks.closing)[2].strip()
        if found and lead.startswith(asked) and own:
            raise ValueError(
                f"the models would have to write {own[:100]!r} before their answer, as those with channels "
                "do, and that cannot be served; end the chat template's generation prompt with it"
            )
        thinks = self.thinks(variables)
        if self._banned and thinks is not False:
            raise ValueError(
                f"the models would mark a thought with {self._banned[-1]}, a control token, which is never "
                "written; turn thinking off in the chat template"
            )
        if thinks and not self._has_marks:
            raise ValueError(
                "the models would think first, with no marks such as <think> that tell the thought from the "
                "clause; turn thinking off"
            )

    def _samples(self, variables: Mapping[str, object]) -> tuple[str, ...]:
        return self._cached_samples(json.dumps(variables, sort_keys=True))

    def _render_samples(self, variables: str) -> tuple[str, ...]:
        """An instruction, one after an answer, and one after a thought. Errors stand for prompts."""
        question, thought = Turn("user", _QUESTION), f"{self.marks.opening}Fees.{self.marks.closing}"
        prompts = []
        for messages in (
            [question],
            [question, Turn("assistant", _ANSWER), question],
            [Turn("system", "Be brief."), question, Turn("assistant", thought + _ANSWER), question],
        ):
            try:
                prompts.append(self._template.render(messages, ANY_DAY, **json.loads(variables)))
            except ValueError as error:
                prompts.append(str(error))
        return tuple(prompts)
