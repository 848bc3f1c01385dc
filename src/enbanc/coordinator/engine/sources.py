"""A connected server, with what the scheduler knows of its pace."""

from collections import deque
from dataclasses import dataclass, field

import numpy as np

from enbanc.coordinator.verify.servers import Server
from enbanc.wire.scores import Head
from enbanc.wire.work import Duty


@dataclass(slots=True, eq=False)
class Source(Server):
    serial: int = 0
    quickest_s: float | None = None
    heard_at: float | None = None
    """None until its snapshot has been sent."""
    warm: bool = False
    duty: Duty = field(default_factory=Duty)
    owed: deque[tuple[int, float]] = field(default_factory=deque)
    """The serials that it has yet to answer, each with the time from which it is late."""

    @property
    def late_at(self) -> float:
        return self.owed[0][1] if self.owed else np.inf

    def hear(self, head: Head) -> None:
        self.serial, self.warm = head.serial, head.warm
        while self.owed and self.owed[0][0] <= head.serial:
            self.owed.popleft()

    def afresh(self) -> "Source":
        """The same connection with a new mirror, which starts from a snapshot."""
        return Source(self.firm, self.server, self.caps, former_mirrors=self.former_mirrors | {self.mirror})
