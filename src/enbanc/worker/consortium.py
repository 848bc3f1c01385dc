"""Asks a coordinator for the consortium's tokenizer, so that a firm can compare its own."""

from collections.abc import Sequence

import msgspec

from enbanc.domain.outline import Outline
from enbanc.errors import ConfigError
from enbanc.wire import link
from enbanc.wire.channel import Channel, Guard
from enbanc.wire.credentials import Credentials, Role
from enbanc.wire.dialling import connect
from enbanc.wire.link import Describe, Description, ToWorker


async def consortium_tokenizer(coordinators: Sequence[str], credentials: Credentials) -> Outline | None:
    """The current roster's, or None if there is no roster yet."""
    reasons = []
    for target in coordinators:
        channel = _Question(credentials)
        reason = await connect(target, channel)
        if channel.answer:
            return channel.answer.tokenizer
        reasons.append(f"{target}: {reason}")
    raise ConfigError(f"no coordinator answered ({'; '.join(reasons)})")


class _Question(Channel[ToWorker]):
    def __init__(self, credentials: Credentials) -> None:
        inbox: msgspec.msgpack.Decoder[ToWorker] = msgspec.msgpack.Decoder(ToWorker)
        guard = Guard(credentials, (Role.COORDINATOR,))
        super().__init__(inbox, guard, timeout_s=5, max_message=link.MAX_MESSAGE, max_queue=link.MAX_MESSAGE)
        self.answer: Description | None = None

    def on_open(self) -> None:
        self.send(Describe())

    def on_message(self, message: ToWorker) -> None:
        if isinstance(message, Description):
            self.answer = message
            self.close("answered")
