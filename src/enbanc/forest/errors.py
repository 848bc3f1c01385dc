"""The peer's faults, kept apart from our own."""


class ProtocolError(Exception):
    """The peer sent something malformed, oversized or out of order. The connection must end."""
