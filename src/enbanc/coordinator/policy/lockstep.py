"""The plain policy: draft a chain, wait for every firm, and repeat.

It is off by default because every stall stops every session (journal/planner.md has its speed). Choose it
with a coordinator's `policy` setting to compare against, or to rule the planner out when hunting a fault.
"""

import math

import numpy as np

from enbanc.coordinator.policy.base import Plan, Policy, Setting, Source
from enbanc.coordinator.policy.drafting import ask_drafter
from enbanc.coordinator.trees import Trees, sprout
from enbanc.coordinator.verify.answers import Taken
from enbanc.decoding.arrays import I64, Lists
from enbanc.decoding.codes import entry_token
from enbanc.jit import kernel
from enbanc.models.base import Model
from enbanc.wire.forest import NONE


@kernel
def _lengthen(trees: Trees, tips: I64, lists: Lists) -> I64:
    """Give each tip the drafter's one guess, if it has one, as a child. Returns the children."""
    children, count = np.empty(len(tips), np.int64), 0
    for index in range(len(tips)):
        if lists.ends[index + 1] > lists.ends[index]:
            children[count] = sprout(trees, tips[index], entry_token(lists.entries[lists.ends[index]]))
            count += 1
    return children[:count]


class Lockstep(Policy):
    def __init__(self, setting: Setting, drafter: Model | None) -> None:
        super().__init__(setting, drafter)
        self._awaited = 0

    def hear(self, source: Source, taken: Taken, now: float) -> None:
        self.wanted = True

    def send_at(self, now: float) -> float:
        heard = {source.firm for source in self.setting.sources if source.serial >= self._awaited}
        return now if self.wanted and len(heard) == len(self.setting.shares) else math.inf

    def plan(self, now: float) -> Plan:
        editor = self.setting.editor
        slots = editor.forest.slots
        tips = slots["root"][(slots["size"] > 0) & (slots["audit"] == 0)]
        tips = tips[editor.forest.nodes["child"][tips] == NONE]
        for _ in range(self.setting.draft_tokens):
            nodes = editor.forest.nodes[tips]
            room = np.minimum(slots["room"][nodes["slot"]], self.drafter.context if self.drafter else 0)
            if not (self.drafter and len(tips := tips[nodes["size"] + 1 < room])):
                break
            lists = ask_drafter(self.drafter, editor, tips, 1)
            self.setting.counters["drafter_positions"] += len(tips)
            tips = _lengthen(editor.trees(len(tips)), tips, lists)
        return Plan()

    def sent(self, serial: int, nodes: int, now: float) -> None:
        self._awaited = serial if nodes else self._awaited
