"""The gateways that follow this coordinator."""

import time
from collections.abc import Callable

import msgspec

from enbanc.wire.channel import Channel, Guard, encode
from enbanc.wire.feed import MAX_REQUEST, Beat, Stranded, ToCoordinator, ToGateway
from enbanc.wire.identity.credentials import Credentials, Role
from enbanc.wire.versions import OtherVersions

_INBOX: msgspec.msgpack.Decoder[ToCoordinator] = msgspec.msgpack.Decoder(ToCoordinator)
_STRANDED_S = 1.0
_MUTE_S = 3.0
_MISSED_S = 600.0
"""For how long a gateway that fell silent, and never hung up, is remembered."""


class Audience:
    def __init__(
        self,
        credentials: Credentials,
        on_join: Callable[["Follower"], None],
        on_request: Callable[["Follower", ToCoordinator], None],
    ) -> None:
        self.guard = Guard(credentials, (Role.GATEWAY,), passes_on_revocations=True)
        self.on_join = on_join
        self.on_request = on_request
        self.followers: set[Follower] = set()
        self.other_versions = OtherVersions()
        self.missed: dict[str, float] = {}
        """When each gateway that was dropped for its silence was last heard."""

    def gateways(self, now: float) -> list[tuple[str, float, bool]]:
        """Each one's name, when it was last heard, and whether it is fully busy."""
        missed = [(name, at, False) for name, at in self.missed.items() if now - at < _MISSED_S]
        return missed + [(x.beat.gateway, x.heard_at, x.beat.busy) for x in self.followers if x.beat]

    @property
    def heard(self) -> list[str]:
        return sorted({each.beat.gateway for each in self.followers if each.beat and each.quiet_s < _MUTE_S})

    @property
    def stranded(self) -> list[str]:
        now = time.monotonic()
        return sorted(name for name, until in (each.stranded for each in self.followers) if now < until)

    def tell(self, *messages: ToGateway) -> None:
        frames = b"".join(map(encode, messages))
        for follower in self.followers:
            follower.write(frames)


class Follower(Channel[ToCoordinator]):
    """One gateway. If it falls far behind it is dropped, and catches up from the store."""

    def __init__(self, audience: Audience) -> None:
        super().__init__(_INBOX, audience.guard, timeout_s=10.0, max_message=MAX_REQUEST, max_queue=1 << 24)
        self.stranded = "", 0.0
        """Its name, and until when it counts as cut off from the store."""
        self.beat: Beat | None = None
        self._audience = audience

    def on_open(self) -> None:
        self._audience.followers.add(self)
        self._audience.on_join(self)

    def on_message(self, message: ToCoordinator) -> None:
        if isinstance(message, Stranded):
            self.stranded = message.gateway, time.monotonic() + _STRANDED_S
        elif isinstance(message, Beat):
            self.beat = message
            self._audience.missed.pop(message.gateway, None)
        else:
            self._audience.on_request(self, message)

    def on_close(self, reason: str) -> None:
        self._audience.followers.discard(self)
        if self.beat and self.quiet_s >= self.timeout_s:
            self._audience.missed[self.beat.gateway] = self.heard_at
        self._audience.other_versions.note(self)
