"""Asks one server of each firm how likely a passage is, and blends the answers. The engine has no part."""

import asyncio
import contextlib
import itertools
import random
import time
from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from enbanc.coordinator.firms.links import Links
from enbanc.coordinator.firms.panel import Line, Panel
from enbanc.decoding.loss import blended_loss
from enbanc.forest.errors import ProtocolError
from enbanc.wire.channel import encode
from enbanc.wire.evaluation import Evaluate, Evaluated, Passage, PassageLoss
from enbanc.wire.feed import SILENCE_S

_POLL_S = 0.1
_PATIENCE_S = 5.0
"""For a roster's panel, and for a firm that has no server."""
_TWIN_S = 5.0
"""Then another server of the firm is asked as well, since one whose model hangs still heartbeats."""
_LONGEST_S = 300.0
_KEEP_PANEL_S = 5.0
"""So that an earlier roster's servers stay seated from one passage to the next."""


@dataclass(slots=True)
class _Poll:
    passage: Passage
    asked: dict[Line, int] = field(default_factory=dict)
    """Each server that was asked, and its firm."""
    lanes: set[tuple[Line, int]] = field(default_factory=set)
    """On which they were asked. A server drops the question with its lane."""
    asked_at: dict[int, float] = field(default_factory=dict)
    """When each firm was last asked."""
    refusals: dict[Line, Evaluated] = field(default_factory=dict)
    answers: dict[int, Evaluated] = field(default_factory=dict)
    """By firm. A refusal becomes its answer only when it has no other server to ask."""
    news: asyncio.Event = field(default_factory=asyncio.Event)


class Evaluations:
    def __init__(self, links: Links) -> None:
        self.rosters: Counter[str] = Counter()
        """Those that need panels."""
        self._links = links
        self._polls: dict[int, _Poll] = {}
        self._numbers = itertools.count()
        links.on_evaluated = self._hear

    async def run(self, passage: Passage) -> PassageLoss:
        number, roster = next(self._numbers), Counter([passage.roster])
        self._polls[number] = poll = _Poll(passage)
        self.rosters += roster
        try:
            return await self._gather(number, poll)
        finally:
            del self._polls[number]
            asyncio.get_running_loop().call_later(_KEEP_PANEL_S, self.rosters.__isub__, roster)

    async def _gather(self, number: int, poll: _Poll) -> PassageLoss:
        passage, began = poll.passage, time.monotonic()
        all_there_at, lacking = began, list[str]()
        while (now := time.monotonic()) < min(all_there_at + _PATIENCE_S, began + _LONGEST_S):
            if panel := self._links.panels.get(passage.roster):
                if len(poll.answers) == len(panel.firms):
                    return _result(poll, panel)
                lacking = [name for firm, name in enumerate(panel.firms) if firm not in poll.answers]
                if absent := self._ask(number, poll, panel, now):
                    lacking = absent
                else:
                    all_there_at = now
            poll.news.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_POLL_S):
                    await poll.news.wait()
        return PassageLoss(passage.number, refusal="firm_unavailable", firms=lacking)

    def _ask(self, number: int, poll: _Poll, panel: Panel, now: float) -> list[str]:
        """See that each firm which owes an answer has a live server at it. Returns those that have none."""
        passage, absent = poll.passage, []
        for firm, name in enumerate(panel.firms):
            seats = {
                link: seat
                for link, seat in panel.seats.items()
                if seat.firm == firm and now - seat.line.heard_at < SILENCE_S
            }
            willing = {link: seat for link, seat in seats.items() if seat.line not in poll.refusals}
            unasked = [link for link, seat in willing.items() if (seat.line, seat.lane) not in poll.lanes]
            if firm in poll.answers or (len(unasked) < len(willing) and now - poll.asked_at[firm] < _TWIN_S):
                continue
            if not seats or (not willing and len(seats) < self._expected(panel, firm)):
                absent.append(name)
            elif not willing:
                poll.answers[firm] = poll.refusals[next(iter(seats.values())).line]
            if not unasked:
                continue
            well = [link for link in unasked if now - panel.well_at(link) < SILENCE_S]
            seat, poll.asked_at[firm] = seats[random.choice(well or unasked)], now
            poll.asked[seat.line] = firm
            poll.lanes.add((seat.line, seat.lane))
            seat.line.write(encode(Evaluate(number, seat.lane, passage.tokens)))
        return absent

    def _expected(self, panel: Panel, firm: int) -> int:
        """How many servers the firm is known to have for its model. One that is away has not refused."""
        member = panel.roster.members[firm]
        caps = self._links.caps.items()
        return sum(server.firm == member.firm and member.model in cap.models for server, cap in caps)

    def _hear(self, line: Line, answer: Evaluated) -> None:
        if (poll := self._polls.get(answer.number)) and line in poll.asked:
            if not answer.refusal and len(answer.codes) + 1 != len(poll.passage.tokens):
                raise ProtocolError("an evaluation's answer is not one code for each token")
            if answer.refusal:
                poll.refusals[line] = answer
            else:
                poll.answers.setdefault(poll.asked[line], answer)
            poll.news.set()


def _result(poll: _Poll, panel: Panel) -> PassageLoss:
    number, answers = poll.passage.number, [poll.answers[firm] for firm in range(len(panel.firms))]
    if refusal := next((answer.refusal for answer in answers if answer.refusal), None):
        firms = [firm for firm, answer in zip(panel.firms, answers, strict=True) if answer.refusal == refusal]
        return PassageLoss(number, refusal=refusal, firms=firms)
    return PassageLoss(number, blended_loss(np.array([each.codes for each in answers]), panel.roster.units()))
