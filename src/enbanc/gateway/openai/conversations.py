"""The conversation of a request for a response, with the earlier responses that it names read back."""

from typing import NamedTuple

from enbanc.domain.request import MAX_MESSAGES, RequestError
from enbanc.gateway.context import Gateway
from enbanc.gateway.openai.messages import so_far
from enbanc.gateway.openai.responses import session_of_item
from enbanc.gateway.openai.shapes import Item, Message, ResponseRequest
from enbanc.store import User


class Conversation(NamedTuple):
    messages: list[Message]
    parent: str | None
    """The session whose masks the new one takes over."""


async def gather(gateway: Gateway, user: User, request: ResponseRequest) -> Conversation:
    sessions, messages, named = gateway.sessions, [], []
    if request.previous_response_id:
        previous = await sessions.read(user, request.previous_response_id)
        named.append(previous.session)
        messages = so_far(previous.session, await sessions.text(previous))
    items = [Item("user", request.input)] if isinstance(request.input, str) else request.input
    if sum(item.type == "item_reference" for item in items) > MAX_MESSAGES:
        raise RequestError(f"input can refer to at most {MAX_MESSAGES:,} items", "input")
    room, referred = gateway.intake.limits.prompt_tokens, []
    for item in items:
        if item.type != "item_reference":
            messages.append(item)
            continue
        earlier = await sessions.read(user, session_of_item(item.id))
        if (room := room - len(earlier.tokens)) < 0:
            message = "the items that input refers to are over the limit"
            raise RequestError(message, "input", "context_length_exceeded")
        messages.append(Message("assistant", await sessions.text(earlier)))
        referred.append(earlier.session)
    # A masked session's text has the real names, which must stay hidden.
    masked = (session.id for session in (*named, *reversed(referred)) if session.masking)
    return Conversation(messages, next(masked, request.previous_response_id))
