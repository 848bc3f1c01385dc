"""The gateways that follow this coordinator."""

from collections.abc import Callable

import msgspec

from enbanc.wire.channel import Channel, Guard, encode
from enbanc.wire.credentials import Credentials, Role
from enbanc.wire.feed import MAX_REQUEST, ToCoordinator, ToGateway

_INBOX: msgspec.msgpack.Decoder[ToCoordinator] = msgspec.msgpack.Decoder(ToCoordinator)


class Audience:
    def __init__(
        self,
        credentials: Credentials,
        on_join: Callable[[], None],
        on_request: Callable[["Follower", ToCoordinator], None],
    ) -> None:
        self.guard = Guard(credentials, (Role.GATEWAY,), passes_on_revocations=True)
        self.on_join = on_join
        self.on_request = on_request
        self.followers: set[Follower] = set()

    def tell(self, message: ToGateway) -> None:
        frames = encode(message)
        for follower in self.followers:
            follower.write(frames)


class Follower(Channel[ToCoordinator]):
    """One gateway. If it falls far behind it is dropped, and catches up from the store."""

    def __init__(self, audience: Audience) -> None:
        super().__init__(_INBOX, audience.guard, timeout_s=10.0, max_message=MAX_REQUEST, max_queue=1 << 24)
        self._audience = audience

    def on_open(self) -> None:
        self._audience.followers.add(self)
        self._audience.on_join()

    def on_message(self, message: ToCoordinator) -> None:
        self._audience.on_request(self, message)

    def on_close(self, reason: str) -> None:
        self._audience.followers.discard(self)
