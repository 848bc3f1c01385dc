"""A conversation as a session's `messages` or, where the roster has no chat template, as its `prompt`."""

import itertools
import json
import re
import unicodedata
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from enbanc.domain.prompts import tidy
from enbanc.domain.request import MAX_MESSAGES, RequestError
from enbanc.domain.session import Session
from enbanc.domain.tools import Call, as_result
from enbanc.gateway.openai.shapes import ChatMessage, Message

_PARAGRAPH = "\n\n"
_SEAM = 64
"""The characters after a text that may change its end when both are tidied."""
_BINDS_TO_NEXT = "([{“‘-–—/$€£"
_BINDS_TO_PREVIOUS = ".,;:!?)]}”’'-–—/%…"
_WIDE_ESCAPE = re.compile(
    r"\\\\|(?i:\\ud[89ab][0-9a-f]{2}\\ud[c-f][0-9a-f]{2}|\\u(?!00[0-7]|d[89a-f])[0-9a-f]{4})"
)
_ANSWER = re.compile("(?:msg_|rs_)?((?:resp_)?[0-9a-f]{24}(?:[0-9a-f]{16}|[0-9a-f]{28})?)")
"""The longer ids are those of batches' sessions: see `store/tables/batch_ids.py`."""


def session_of(message: Message) -> str | None:
    """The session that its `id` names, as that of an answer or of its output. None if it is no id of ours."""
    may_be_ours = message.role == "assistant" or "_" in message.id  # Programs have ids of bare digits too.
    return found[1] if may_be_ours and (found := _ANSWER.fullmatch(message.id)) else None


def sessions_named(messages: Iterable[Message], field: str) -> tuple[str, ...]:
    if len(named := tuple(filter(None, map(session_of, messages)))) > MAX_MESSAGES:
        raise RequestError(f"{field} can refer to at most {MAX_MESSAGES:,} items", field)
    return named


def without_tools(messages: Sequence[ChatMessage]) -> list[Message]:
    """Calls and results as plain text. Arguments that were cut off are passed on as they are."""
    plain: list[Message] = []
    for are_results, run in itertools.groupby(messages, lambda message: message.role == "tool"):
        if are_results:
            plain.append(Message("user", "\n".join(as_result(_readable(_text(message))) for message in run)))
            continue
        for message in run:
            calls = [
                Call(each.function.name or "", _readable(each.function.arguments)).written()
                for each in message.tool_calls
            ]
            plain.append(replace(message, content=_text(message) + "\n".join(calls)) if calls else message)
    return plain


def _readable(text: str) -> str:
    r"""With ü for the \u00fc that `json.dumps` writes, or a hidden name would be put back spelt that way."""
    return _WIDE_ESCAPE.sub(
        lambda found: json.loads(f'"{found[0]}"') if found[0][1] == "u" else found[0], text
    )


def as_turns(messages: list[Message]) -> list[dict[str, str]]:
    return [
        {"role": "system" if message.role == "developer" else message.role, "content": _text(message)}
        for message in messages
    ]


def as_prompt(messages: list[Message]) -> str:
    """An assistant's message continues the line before it. Any other starts a new paragraph."""
    pieces: list[str] = []
    for message in messages:
        if not (text := _text(message)):
            continue
        if pieces and message.role != "assistant":
            pieces.append(_PARAGRAPH)
        elif pieces and _lost_a_space(pieces[-1][-1], text[0]):
            pieces.append(" ")
        pieces.append(text)
    return "".join(pieces)


def stored_length(instructions: str) -> int | None:
    return len(tidy(instructions).rstrip(" ")) if instructions else None


def kept_apart(instructions: str, conversation: list[Message]) -> str:
    """With a line end, if tidying would join them to what follows. They could not be cut off again."""
    start = as_prompt([Message("system", instructions), *conversation])[: len(instructions) + _SEAM]
    return instructions if tidy(start).startswith(tidy(instructions).rstrip(" ")) else f"{instructions}\n"


def so_far(session: Session, text: str) -> list[Message]:
    """The conversation that ends with this session's text, without its instructions."""
    prompt, turns = session.prompt_text, session.messages
    if session.instructions_length is not None:
        prompt, turns = prompt[session.instructions_length :].lstrip("\n"), turns[1:]
    if not session.messages:
        return [Message("user", prompt + text)]
    messages = [Message(turn.role, turn.content) for turn in turns]
    opening = _text(messages.pop()) if messages and messages[-1].role == "assistant" else ""
    if session.settings.thought:  # Any words of the assistant's began the thought.
        opening = ""
    return [*messages, Message("assistant", opening + text)]


def _text(message: Message) -> str:
    if isinstance(message.content, str):
        return message.content
    pieces: list[str] = []
    for text in (part.text for part in message.content if part.text):
        if pieces and not (pieces[-1][-1].isspace() or text[0].isspace()):
            pieces.append(_PARAGRAPH)
        pieces.append(text)
    return "".join(pieces)


def _lost_a_space(left: str, right: str) -> bool:
    """Clients strip replies. East Asian wide characters are written with no spaces."""
    if any(side.isspace() or unicodedata.east_asian_width(side) in ("W", "F") for side in (left, right)):
        return False
    return left not in _BINDS_TO_NEXT and right not in _BINDS_TO_PREVIOUS
