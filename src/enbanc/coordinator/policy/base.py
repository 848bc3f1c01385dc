"""What the engine asks of a policy.

A policy adds and drops draft nodes, and can write nothing else. The engine itself asks for every root, so
any policy that goes on sending ends every session with the same tokens.
"""

from abc import ABC, abstractmethod
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from enbanc.coordinator.draft_trees import DraftTrees
from enbanc.coordinator.placement.mirrors import Contents
from enbanc.coordinator.policy.drafting import Drafts
from enbanc.coordinator.policy.fairness import Fairness
from enbanc.coordinator.policy.lag import Lag
from enbanc.coordinator.verify.answers import Taken
from enbanc.coordinator.verify.servers import Server
from enbanc.decoding.arrays import F32, I64
from enbanc.tuning import Tuning
from enbanc.wire.work import Duty


@dataclass(slots=True, eq=False)
class Source(Server):
    """A connected server, with what a policy may know of its pace."""

    serial: int = 0
    """Of the last work that it has answered."""
    quickest_s: float | None = None
    """Its shortest round trip plus its shortest pass."""
    heard_at: float | None = None
    """None until its snapshot has been sent."""
    warm: bool = False
    duty: Duty = field(default_factory=Duty)
    contents: Contents = field(default_factory=Contents)
    lag: Lag = field(default_factory=Lag)
    excess_s: float = 0.0
    """How much longer than the median server's its work has lately taken."""
    price: float = 0.0
    """The least worth of a draft that it is sent. Above 0 only while it is slower than most."""

    def afresh(self) -> "Source":
        """The same connection with a new mirror, which starts from a snapshot."""
        return Source(self.firm, self.server, self.caps, former_mirrors=self.former_mirrors | {self.mirror})


class Setting(NamedTuple):
    """What a policy works with. `sources` is a live view."""

    trees: DraftTrees
    drafts: Drafts
    shares: list[float]
    """Each firm's share of the weight."""
    sources: Collection[Source]
    tuning: Tuning
    fairness: Fairness


class Plan(NamedTuple):
    urgencies: bytes = b""
    """As `Work` has them."""
    worth: F32 = np.zeros(0, np.float32)
    """For each node, the highest price at which a server should score it. Needed only if one has a price."""


class Policy(ABC):
    def __init__(self, setting: Setting) -> None:
        self.setting = setting
        self.wanted = False
        """Whether anything has happened that the next batch should act on. The engine sets it too."""
        self.load = 1.0
        """The share of a round that grows with the work, if the policy measures it."""

    def admit(self, slot: int, started: float, now: float) -> None:  # noqa: B027
        """A session that was submitted at `started` has been given a slot."""

    def release(self, slot: int) -> None:  # noqa: B027
        """The session in this slot is over. The slot is still open unless it reached `max_tokens`."""

    def learn(self, decided: I64, now: float) -> None:  # noqa: B027
        """These nodes have just had their tokens decided."""

    @abstractmethod
    def hear(self, source: Source, taken: Taken, now: float) -> None:
        """An answer has been checked and filed. `source.serial` is still that of the one before."""

    @abstractmethod
    def send_at(self, now: float) -> float:
        """When to send the next batch, unless more is heard first; or infinity."""

    @abstractmethod
    def plan(self, now: float) -> Plan:
        """Edit the trees, and set the servers' duties and prices."""

    @abstractmethod
    def sent(self, serial: int, nodes: int, now: float) -> None:
        """The work of this serial has gone out, and asks about that many nodes."""
