"""What the engine asks of a policy.

A policy adds and drops draft nodes, and can write nothing else. The engine itself asks for every root, so
any policy that goes on sending ends every session with the same tokens.
"""

from abc import ABC, abstractmethod
from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from enbanc.coordinator.draft_trees import DraftTrees
from enbanc.coordinator.placement.source import Source
from enbanc.coordinator.policy.drafting import Drafts
from enbanc.coordinator.policy.fairness import Fairness
from enbanc.coordinator.verify.answers import Taken
from enbanc.decoding.arrays import F32, I64
from enbanc.tuning import Tuning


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
        self.offset_s = 0.0
        """What Unix time is ahead of `now`."""
        self.load = 1.0
        """The share of a round that grows with the work, if the policy measures it."""
        self.poll_s = 0.0
        """A delay that would hardly show in a round."""

    def admit(self, slot: int, started: float, now: float) -> None:  # noqa: B027
        """A session that was submitted at `started` has been given a slot."""

    def release(self, slot: int) -> None:  # noqa: B027
        """The session in this slot is over. The slot is still open unless it reached `max_tokens`."""

    def learn(self, decided: I64, now: float) -> None:  # noqa: B027
        """These nodes have just had their tokens decided."""

    @abstractmethod
    def hear(self, source: Source, taken: Taken, now: float) -> None:
        """An answer has been checked. `source.serial` is still that of the one before."""

    @abstractmethod
    def send_at(self, now: float) -> float:
        """When to send the next batch, unless more is heard first; or infinity."""

    @abstractmethod
    def plan(self, now: float) -> Plan:
        """Edit the trees, and say which servers are late and what their prices are."""

    @abstractmethod
    def sent(self, serial: int, nodes: int, now: float) -> None:
        """The work of this serial has gone out, and asks about that many nodes."""
