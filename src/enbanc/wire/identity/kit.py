"""The one file that the operator sends a new firm."""

import msgspec


class Kit(msgspec.Struct, frozen=True):
    firm: str
    coordinators: list[str]
    trust: str
    """The consortium's root certificate."""
    invitation: str
    invitation_key: str
    """It opens only the exchange in which the firm's own, newly made key gets its certificate."""
