"""The plain policy: draft a chain, wait for every firm, and repeat.

It is off by default because every stall stops every session (journal/planner.md has its speed). Choose it
with a coordinator's `policy` setting to compare against, or to rule the planner out when hunting a fault.
"""

import math

from enbanc.coordinator.placement.source import Source
from enbanc.coordinator.policy.base import Plan, Policy, Setting
from enbanc.coordinator.verify.answers import Taken
from enbanc.forest.trees import NONE


class Lockstep(Policy):
    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self._awaited = 0

    def hear(self, source: Source, taken: Taken, now: float) -> None:
        self.wanted = True

    def send_at(self, now: float) -> float:
        if self.wanted and not self.setting.trees.slots["size"].any():
            return now  # The parts are those of sessions that have ended, and of servers that may be gone.
        heard = [0.0] * len(self.setting.shares)
        for source in self.setting.sources:
            heard[source.firm] += source.part * (source.serial >= self._awaited)
        return now if self.wanted and min(heard) > 1 - 1e-9 else math.inf

    def plan(self, now: float) -> Plan:
        trees, drafts = self.setting.trees, self.setting.drafts
        slots = trees.slots
        drafts.shapes["horizon"] = slots["room"] - 1
        roots = slots["root"][slots["size"] > 0]
        drafts.lengthen(roots[trees.nodes.child[roots] == NONE])
        return Plan()

    def sent(self, serial: int, nodes: int, now: float) -> None:
        self._awaited = serial if nodes else self._awaited
