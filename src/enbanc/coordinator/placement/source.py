"""What a policy may know of a connected server, and what it may advise. None of it decides a token."""

from dataclasses import dataclass, field

from enbanc.coordinator.placement.lag import Lag


@dataclass(slots=True, eq=False)
class Source:
    firm: int
    serial: int = 0
    """Of the last work that it has answered."""
    quickest_s: float | None = None
    """Its shortest round trip plus its shortest pass."""
    part: float = 1.0
    """The share of the sessions that it scores."""
    lag: Lag = field(default_factory=Lag)
    elsewhere: int = 0
    """How many of other coordinators' sessions it scores, by its last report."""
    pair_s: float = 0.0
    diverted: float = 0.0
    """From that report too: what attention costs it, and the share of its work that long texts take."""

    # The policy sets the rest.
    token_s: float = 0.0
    """How much longer one more token makes its pass, when it last knew. 0 until then."""
    late: bool = False
    """Whether the copies of its sessions should stand in for it."""
    price: float = 0.0
    """The least worth of a draft that it is sent. Above 0 only while it is slower than most."""
