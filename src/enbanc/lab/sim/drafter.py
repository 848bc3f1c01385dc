"""What stands around a real drafter's core: its process's loop, and the time that its model takes."""

from collections.abc import Callable

from enbanc.decoding.arrays import F32, I32, Batch, Lists
from enbanc.drafter.core import Lookahead, Pass
from enbanc.drafter.messages import Hello
from enbanc.drafter.pace import Cached, Pace
from enbanc.drafter.remote import Remote
from enbanc.drafter.timing import measure
from enbanc.lab.sim.timeline import Timeline
from enbanc.models.base import Model
from enbanc.tuning import Tuning


class Timed(Model):
    """Adds up what its passes would have taken: the injected time, or the real one if that is longer."""

    def __init__(self, model: Model, pace: Pace, real_position_s: float) -> None:
        self.fingerprint, self.vocabulary, self.context = model.fingerprint, model.vocabulary, model.context
        self.spent_s = 0.0
        self._model, self._pace, self._real_position_s = model, pace, real_position_s
        self._cached = Cached() if any(pace) else None

    def probabilities(self, handle: int, prefix: I32) -> F32:
        return self._model.probabilities(handle, prefix)

    def forget(self, handle: int) -> None:
        if self._cached:
            self._cached.forget(handle)

    def score(self, batch: Batch) -> Lists:
        injected_s = self._pace.seconds(self._cached.run(batch)) if self._cached else 0
        self.spent_s += max(injected_s, len(batch.asks) * self._real_position_s)
        return self._model.score(batch)


class DrafterNode:
    """The process, with the coordinator's end of its socket."""

    def __init__(
        self,
        time: Timeline,
        model: Timed,
        between_passes_s: float,
        tuning: Tuning,
        wake: Callable[[float], None],
    ) -> None:
        self._time, self._model, self._between_passes_s, self._wake = time, model, between_passes_s, wake
        cost = measure(model, lambda: model.spent_s)
        self.unsent, self._answers = list[bytes](), list[bytes]()
        self.remote = Remote(
            Hello(model.fingerprint, model.vocabulary, model.context, cost), self.unsent.append
        )
        self._drafter = Lookahead(model, cost, tuning)
        self._briefs: list[bytes] = []
        self._passing = False

    def hear(self, payload: bytes) -> None:
        self._briefs.append(payload)
        if not self._passing:
            self._begin()

    def deliver(self) -> int:
        """Have `remote` read the answers that have come. Returns how many."""
        answers, self._answers = self._answers, []
        for payload in answers:
            self.remote.receive(payload)
        return len(answers)

    def _answer(self, payload: bytes) -> None:
        self._answers.append(payload)
        self._wake(self._time.now)

    def _begin(self) -> None:
        for payload in self._briefs:
            self._drafter.follow(payload)
        self._briefs.clear()
        work = self._drafter.next_pass()
        self._passing = work is not None
        if work:
            before_s, lists = self._model.spent_s, self._drafter.run(work)
            lasts_s = self._model.spent_s - before_s + self._between_passes_s
            self._time.at(self._time.now + lasts_s, self._end, work, lists, lasts_s)
        elif receipt := self._drafter.receipt():
            self._answer(receipt)

    def _end(self, work: Pass, lists: Lists, lasted_s: float) -> None:
        self._answer(self._drafter.finish(work, lists, lasted_s))
        self._begin()
