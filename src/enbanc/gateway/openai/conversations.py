"""The conversation of a request for a response, with the earlier responses that it names read back."""

from typing import NamedTuple

from enbanc.domain.request import RequestError
from enbanc.domain.session import Detail, Transcript
from enbanc.gateway.context import MAX_BODY, Gateway
from enbanc.gateway.http.replies import ApiError, no_such_session
from enbanc.gateway.masking.sources import no_such_answer
from enbanc.gateway.openai.messages import session_of, sessions_named, so_far
from enbanc.gateway.openai.shapes import Item, Message, ResponseRequest
from enbanc.store import User


class Conversation(NamedTuple):
    messages: list[Message]
    parent: str | None
    referred: tuple[str, ...]
    """All that it names. The new session keeps the placeholders of the first that is masked."""


async def gather(gateway: Gateway, user: User, request: ResponseRequest) -> Conversation:
    sessions, messages = gateway.sessions, []
    if request.previous_response_id:
        previous = await sessions.read(user, request.previous_response_id, Detail.TEXT)
        _require_ended(previous, "previous_response_id")
        messages = so_far(previous.session, await sessions.text(previous))
    items = [Item("user", request.input)] if isinstance(request.input, str) else request.input
    named = sessions_named(items, "input")
    # A masked text can have many more characters than tokens.
    tokens, characters, masked = gateway.intake.limits.prompt_tokens, MAX_BODY, None
    said: dict[str, tuple[str, int]] = {}
    for item in items:
        name = session_of(item)
        if item.type != "item_reference":
            messages += [item] * (item.type == "message")
            if name:  # A response's `output` that was passed back.
                quoted = await gateway.store.sessions.get(name, Detail.STATE)
                if quoted is None or quoted.user != user.id:
                    raise no_such_answer(name)
                masked = name if quoted.masking else masked
            continue
        if name is None:
            raise no_such_session()
        if name not in said:  # Its prompt is not kept.
            earlier = await sessions.read(user, name, Detail.STATE)
            _require_ended(earlier, "input")
            said[name] = await sessions.text(earlier), len(earlier.tokens)
            masked = name if earlier.session.masking else masked
        text, count = said[name]
        tokens, characters = tokens - count, characters - len(text)
        if min(tokens, characters) < 0:
            message = "the items that input refers to are over the limit"
            raise RequestError(message, "input", "context_length_exceeded")
        messages.append(Message("assistant", text))
    parent = request.previous_response_id or None
    return Conversation(messages, parent, tuple(filter(None, (parent, masked, *named))))


def _require_ended(earlier: Transcript, param: str) -> None:
    """Stock clients try again after a 409, by when one that they have just hung up on is cancelled."""
    if earlier.session.open:
        message = f"response {earlier.session.id} is still being written; wait for its end, or cancel it"
        raise ApiError(409, "response_in_progress", message, param, retry_after=1)
