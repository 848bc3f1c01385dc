"""The time of the sessions that a coordinator holds, until it is saved. No socket or await."""

import time
from dataclasses import dataclass

from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.timing.sheet import Sheet
from enbanc.domain.session import Session
from enbanc.domain.timing import Cause
from enbanc.store.tables.timings import SAVE_EVERY_S, Addition


@dataclass(slots=True)
class Stint:
    """One session under one epoch."""

    session: str
    epoch: int
    sheet: Sheet
    row: int
    began_at: float
    until: float
    """Its end, or else its last save."""
    tokens: int = 0


class Stints:
    def __init__(self) -> None:
        self.sheets: dict[Panel, Sheet] = {}
        self._open: dict[str, Stint] = {}
        self._ended: list[Stint] = []

    def begin(self, session: Session, panel: Panel) -> None:
        """A session that was saved with an owner has epoch 0. Any other has come through the queue."""
        if panel not in self.sheets:
            self.sheets[panel] = Sheet(panel.engine, panel.firms)
        sheet, now = self.sheets[panel], time.monotonic()
        is_first = session.epoch <= 1 and not session.count
        waited_s = max(time.time() - session.created_at, 0) * is_first
        row = sheet.open(session.id, now, Cause.QUEUE if session.epoch else Cause.STARTING, waited_s)
        self._open[session.id] = Stint(session.id, session.epoch, sheet, row, now, now)

    def end(self, session: str, tokens: int) -> None:
        stint = self._open.pop(session)
        stint.until, stint.tokens = time.monotonic(), tokens
        stint.sheet.close(session, stint.until, Cause.ROUNDS if tokens else Cause.READING)
        self._ended.append(stint)

    def take(self, now: float, every_s: float = SAVE_EVERY_S) -> tuple[list[Addition], list[Stint]]:
        """The time of those that have ended or are due to be saved, and those that have ended."""
        ended, self._ended = self._ended, []
        due = [stint for stint in self._open.values() if now - stint.until >= every_s]
        for stint in due:
            stint.until = now
        additions, to_unix = [], time.time() - time.monotonic()
        for sheet in {stint.sheet for stint in (*ended, *due)}:
            stints = [stint for stint in (*ended, *due) if stint.sheet is sheet]
            for stint, timing in zip(stints, sheet.take([stint.row for stint in stints]), strict=True):
                additions.append(Addition(stint.session, stint.epoch, stint.until + to_unix, timing))
        for stint in ended:
            stint.sheet.release(stint.row)
        self.sheets = {panel: sheet for panel, sheet in self.sheets.items() if sheet.rows}
        return additions, ended
