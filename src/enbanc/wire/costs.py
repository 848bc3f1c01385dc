"""What sessions cost in a coordinator's cell. Gateways admit by it: see journal/admission-by-costs.md."""

import msgspec


class Costs(msgspec.Struct, frozen=True, array_like=True, order=True):
    """Among `n` sessions, and with no prompts to read, a token takes `idle_s + n * session_s`.

    The first three follow from the hardware and the drafter, so they are the same however many are admitted.
    """

    session_s: float = 0.0
    """0 until the servers have timed their models."""
    idle_s: float = 0.0
    read_s: float = 0.0
    """What one token of a prompt takes of the slowest firm, with all its servers in the cell together."""
    carried: float = 0.0
    """The tokens a second that this coordinator and its links carry, if they have lately been saturated."""
