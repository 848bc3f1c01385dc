"""The fast policy. It has one currency: a node's chance, weighed by its session's need, against its price."""

import math
import statistics

import numpy as np

from enbanc.coordinator.draft_trees import Nodes, Trunks
from enbanc.coordinator.placement.source import Source
from enbanc.coordinator.policy.base import Plan, Policy, Setting
from enbanc.coordinator.policy.clock import Clock
from enbanc.coordinator.policy.lengths import Lengths
from enbanc.coordinator.policy.need import Progress, bars_at, needs, urgencies, worth_of
from enbanc.coordinator.policy.price import Market, load_of, long_texts, roots_s
from enbanc.coordinator.policy.slowness import Slowness
from enbanc.coordinator.verify.answers import Taken
from enbanc.decoding.arrays import F32, F64, I64, Records
from enbanc.forest.arena import grown
from enbanc.forest.work import pack_urgencies
from enbanc.jit import kernel

MAX_AHEAD = 256
"""How many tokens a session may run ahead of its last decided one."""
MAX_NODES = 1024
"""In one session's tree."""
LEAST_BAR = 0.004
_LEAD = 0.85
"""A batch reaches the farthest firm within this share of an empty round."""
WINDOW = 48_000_000
"""The most entries that drafts may ask of all firms together, which bounds memory and queues."""
_LEAST_ENTRIES = 8
"""A node counts for at least so many, which keeps their number far below what a mirror can hold."""
_DEAR_NODES = 128
"""For all sessions with a negative penalty. Each node costs the drafter and every firm a whole row."""
STUCK_S = 1.5
"""With nothing decided for this long, a firm is away. Running further ahead would only swamp its return."""
ORDINARY_K = 32
"""A node that asks for longer lists than this costs more, in proportion."""
_MOST_READING = 10
"""Of prompt tokens for each one written. A few odd sessions must not decide what is usual."""
_MADE_UP_S, _LEAST_VOICE = 1.5, 1e-3
"""Of a long text's reading, only this much is made up afterwards. Beyond it the session counts in no mean."""

_SESSION = np.dtype(
    [
        ("started", np.float64),
        ("moved_at", np.float64),  # when a token was last decided
        ("written", np.int64),
        ("wanted", np.int64),  # `written` before it last moved: the client surely wanted more than that
        ("front", np.float64),  # `written` plus the tree's `ahead`, when the last batch went
    ]
)


def window(firms: int) -> int:
    """The most entries that drafts may ask of one firm."""
    return WINDOW // max(firms, 24)


@kernel
def _note_tokens(
    sessions: Records, nodes: Nodes, trunks: Trunks, standing: Records, decided: I64, now: float
) -> tuple[I64, I64, float]:
    """Returns the former `wanted` and `written` of the sessions that have moved, and the prompts now read.

    A session's nodes are adjacent in `decided`.
    """
    before, count, read, last = np.empty((2, len(decided)), np.int64), 0, 0.0, -1
    for node in decided:
        slot = nodes.slot[node]
        session = sessions[slot]
        if slot != last:
            before[0, count], before[1, count], count = session["wanted"], session["written"], count + 1
            read += trunks.prompt[slot] * standing[slot]["voice"] * (session["written"] == 0)
            session["wanted"], session["moved_at"], last = session["written"], now, slot
        session["written"] += 1
    return before[0, :count], before[1, :count], read


class Planner(Policy):
    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self._clock, self._market = Clock(setting.shares, setting.tuning), Market(setting.tuning)
        self._sessions, self._lengths = np.zeros(0, _SESSION), Lengths()
        self._slowness = Slowness(len(setting.shares), setting.tuning)
        self._planned_at = self._decided_at = -math.inf
        self._asked, self._read = 0, 0.0
        """Since the market was last told: the nodes sent, and the prompts whose first tokens came."""
        self._price = 0.0
        self._gains = self._voices = np.zeros(0)

    def admit(self, slot: int, started: float, now: float) -> None:
        sizes = self.setting.trees.trunks.size
        self._sessions = grown(self._sessions, len(sizes))
        written = sizes[slot] - self.setting.trees.plans[slot]["prompt"]
        self._sessions[slot] = started, now if written else min(started, now), written, written, written
        if np.count_nonzero(sizes) == 1:  # Idle time is neither slow nor stuck.
            self._planned_at = self._decided_at = now

    def release(self, slot: int) -> None:
        row, session = self.setting.trees.slots[slot], self._sessions[slot]
        if (
            row["size"]
            and session["written"]
            and not row["audit"]
            and self.setting.fairness.standing[slot]["need"] == 1
        ):
            self._lengths.stopped((session["wanted"] + session["written"]) / 2)

    def hear(self, source: Source, taken: Taken, now: float) -> None:
        source.token_s = taken.head.token_s or source.token_s
        self.wanted |= self._clock.hear(source, taken.head.serial, self._market.speed, now)

    def learn(self, decided: I64, now: float) -> None:
        trees, standing = self.setting.trees, self.setting.fairness.standing
        wanted, written, read = _note_tokens(
            self._sessions, trees.nodes, trees.trunks, standing, decided, float(now)
        )
        self._lengths.wrote_past(wanted, written)
        self._read, self._decided_at = self._read + read, now

    def send_at(self, now: float) -> float:
        self.wanted |= self._clock.settle(now)
        return self._clock.next_at(self.wanted)

    def plan(self, now: float) -> Plan:
        slots, tuning = self.setting.trees.slots, self.setting.tuning
        live = np.flatnonzero(slots["size"])
        for source in self.setting.sources:
            source.late = self._clock.is_late(source)
        passed_s, self._planned_at = now - self._planned_at, now
        self.poll_s = min(tuning.poll * self._clock.latency_s, tuning.longest_poll_s)
        self.poll_s *= len(live) >= tuning.busy_from
        if not len(live):
            return Plan()
        progress, standing = self._progress(live, now), self.setting.fairness.standing[live]
        need = self._needs(live, progress) * standing["need"]
        self._slowness.review(self.setting.sources, self._price, passed_s)
        if now < self._decided_at + STUCK_S:
            sizes = self.setting.drafts.shapes["nodes"][live].clip(1)
            asked = self._asked * float(np.average(progress.voice, weights=sizes))
            self._market.note(self._gains, self._voices, asked, self._read, min(passed_s, STUCK_S))
            self._set_bars(live, need)
            self.setting.drafts.grow()
            front = progress.written + self.setting.drafts.shapes["ahead"][live]
            self._gains, self._voices, self._asked, self._read = front - progress.front, progress.voice, 0, 0
            self._sessions["front"][live] = front
        urgency, by_slot = np.zeros(len(slots)), np.ones(len(slots))
        urgency[live], by_slot[live] = urgencies(progress, need, tuning) * standing["urgency"], need
        return Plan(pack_urgencies(urgency), self._worth(by_slot))

    def sent(self, serial: int, nodes: int, now: float) -> None:
        self._asked += nodes
        self._clock.start(serial, now, nodes)

    def _progress(self, live: I64, now: float) -> Progress:
        sessions, voices = self._sessions[live], self.setting.fairness.standing["voice"][live]
        long = self.setting.trees.plans["prompt"][live] >= self.setting.tuning.long_text
        if (unread := long & (sessions["written"] == 0) & (sessions["started"] < now - _MADE_UP_S)).any():
            self._sessions["started"][live[unread]], voices[unread] = now - _MADE_UP_S, _LEAST_VOICE
        ages, waits = np.maximum(now - sessions["started"], 0), now - sessions["moved_at"]
        return Progress(ages, waits, sessions["written"], sessions["front"], voices)

    def _needs(self, live: I64, progress: Progress) -> F64:
        trees, market = self.setting.trees, self._market
        prompts = trees.plans["prompt"][live]
        lengths, chances = self._lengths.forecast(progress.written, trees.slots["room"][live] - prompts)
        readings = np.minimum(prompts * (chances / lengths).sum(axis=1), _MOST_READING)
        speed = market.lasting_speed(float(np.average(readings, weights=progress.voice)))
        return needs(progress, lengths, chances, speed, speed / market.speed, self.setting.tuning)

    def _set_bars(self, live: I64, need: F64) -> None:
        setting, shapes, slots = self.setting, self.setting.drafts.shapes, self.setting.trees.slots[live]
        known = [source.quickest_s for source in setting.sources if source.quickest_s is not None]
        latency_s, fixed_s = self._clock.latency_s, statistics.median(known or [0.0])
        diverted, costs = long_texts(setting.sources, slots["size"])
        latency_s -= max(latency_s - fixed_s, 0) * (1 - (1 - diverted) ** setting.tuning.diverted_price)
        latencies = latency_s, fixed_s
        self._clock.beat_at = (
            -self.offset_s - _LEAD * fixed_s if diverted > setting.tuning.beat_from else None
        )
        bare_s = roots_s(len(live), setting.sources, self._clock.node_s(fixed_s))
        self._price, self.load = (
            self._market.price(len(live), *latencies, bare_s),
            load_of(self._clock.latency_s, fixed_s),
        )
        price = max(self._price, self._slowness.prices.max() ** setting.tuning.lead)
        bars = bars_at(price, need, setting.tuning)
        shapes["bar"][live] = np.clip(
            bars * costs**setting.tuning.long_price * np.maximum(slots["k"] / ORDINARY_K, 1),
            LEAST_BAR,
            1,
        )
        entries = np.maximum(slots["k"], _LEAST_ENTRIES)
        quotas = np.minimum(window(len(setting.shares)) // (len(live) * entries), MAX_NODES)
        dear = np.minimum(slots["frequency"], slots["frequency"] + slots["presence"]) < 0
        # Such a text repeats, so its drafts are sure, and pass the bar however deep its user is in debt.
        share = _DEAR_NODES * setting.fairness.standing["need"][live][dear] // max(dear.sum(), 1)
        quotas[dear] = np.minimum(quotas[dear], share)
        shapes["quota"][live] = quotas * (1 - slots["audit"])
        shapes["horizon"][live] = np.minimum(slots["room"] - 1, slots["size"] + MAX_AHEAD - 1)

    def _worth(self, need: F64) -> F32:
        setting = self.setting
        if not self._slowness.prices.any():
            return Plan().worth
        return worth_of(setting.drafts.chances, need[setting.trees.nodes.slot], setting.tuning)
