"""A back end as a server calls it. Nothing that it computes counts until a later probe has come out right.

A probe in a pass's own batch could not vouch for that pass, since a back end may compute a batch in any
order. So it goes in the next pass's batch, which begins after the work has ended. It gets a call of its own
only where there is no such batch. See journal/protocol-5.md.
"""

import contextlib
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import structlog

from enbanc.decoding.allowed import Allowed
from enbanc.decoding.arrays import I32, Batch, Lists, joined
from enbanc.decoding.batches import merged, split
from enbanc.models.base import Model, States, Stretches
from enbanc.models.probe import FULL, HANDLE, SHORT, Probe, digest_of, probe
from enbanc.models.relay import Relay

_Score = Callable[[Batch], Lists]


class Unsound(RuntimeError):
    """This process no longer computes a model. If that is in use, only a new process can be believed."""

    def __init__(self, model: str, reason: str) -> None:
        super().__init__(f"model {model}: {reason}")
        self.model = model


def unsound(model: str, reason: str) -> Unsound:
    structlog.get_logger().error("a model has gone wrong in this process", model=model, reason=reason)
    return Unsound(model, reason)


class Calls(NamedTuple):
    """What one piece of work asked of the models."""

    scorings: int = 0
    probes: int = 0
    """Those that had calls of their own."""
    probe_tokens: int = 0
    """Of all probes."""

    def plus(self, other: "Calls") -> "Calls":
        return Calls(*map(int.__add__, self, other))


class Watched(Relay):
    """Its results are copies, since a back end may fill the same buffer at its next call."""

    def __init__(self, model: Model, probed: str) -> None:
        """`probed` is the digest that the server offers."""
        super().__init__(model)
        self.due: Probe | None = None
        """The probe that earlier pieces of work still wait for."""
        self._probed = probed
        self._batches = {each: each.batch(model) for each in (SHORT, FULL)}
        self._digests: dict[tuple[bytes | None, Probe], str] = {}
        """By the bans that they were scored under. None stands for the model's own."""
        self._new_bans: dict[bytes | None, _Score] = {None: model.score}
        self._calls = Calls()
        self._used = self._has_failed = self._is_cramped = False
        """Whether it has computed in this piece of work, failed a probe, and raised with one in a batch."""
        self.prove(self, fully=True)

    def prove(self, served: Model, *, fully: bool, later: bool = False) -> Calls:
        """End a piece of work. Raises Unsound unless the model has passed a probe since all earlier pieces.

        With `later`, the probe for this piece may wait for the next batch, and is then `due`. Otherwise it is
        scored now, if the model was used or if `fully`.
        """
        wanted = FULL if fully or self.due is FULL or self._new_bans else SHORT
        if later and self._calls.scorings and not (self.due or self._new_bans):
            self.due = wanted
        elif not self._has_failed and (fully or self._used or self.due):
            self._probe_alone(wanted, served)
        if self._has_failed:
            raise unsound(self.fingerprint, "it scores its probes otherwise than when it was loaded")
        calls, self._calls, self._used, self._is_cramped = self._calls, Calls(), False, False
        return calls

    def select(self, batch: Batch, banned: I32) -> Lists:
        return self._lists(batch, banned.tobytes(), lambda each: self._model.select(each, banned))

    def select_allowed(self, batch: Batch, banned: I32, allowed: Allowed) -> Lists:
        bans = None if tuple(banned.tolist()) == self.vocabulary.banned else banned.tobytes()
        return self._lists(batch, bans, lambda each: self._model.select_allowed(each, banned, allowed))

    def score(self, batch: Batch) -> Lists:
        return self._lists(batch, None, self._model.score)

    def export(self, stretches: Stretches) -> States:
        return np.array(self._use().export(stretches), order="C")

    def _use(self) -> Model:
        self._used = True
        return self._model

    def _lists(self, batch: Batch, bans: bytes | None, score: _Score) -> Lists:
        if not len(batch.asks):
            return joined([])
        self._used = True
        if (bans, FULL) not in self._digests:
            self._new_bans[bans] = score
        elif (due := self.due) and not self._is_cramped and batch.asks[0]["handle"] != HANDLE:
            self._calls = self._calls.plus(Calls(scorings=1, probe_tokens=due.tokens))
            try:
                both = self._with_probe(score, merged([batch, self._batches[due]]))
                lists, probed = split(both, [len(batch.asks), len(due.lengths)])
            except Exception:  # A session may be at fault, or the probe may lack room beside the drafts.
                self._is_cramped = True
            else:
                self._has_failed |= digest_of(probed) != self._digests[bans, due]
                self.due = None
                return lists
        self._calls = self._calls.plus(Calls(scorings=1))
        return joined([score(batch)])

    def _with_probe(self, score: _Score, batch: Batch) -> Lists:
        try:
            return joined([score(batch)])
        finally:
            self._model.forget(HANDLE)

    def _probe_alone(self, wanted: Probe, served: Model) -> None:
        """It takes the room that is kept for drafts. Only if that fails does `served` make more."""
        self._learn_new_bans()
        self._calls = self._calls.plus(Calls(probes=1, probe_tokens=wanted.tokens))

        def passes(model: Model) -> bool:
            if wanted is FULL:
                return probe(model) == self._probed
            try:
                return digest_of(model.score(self._batches[SHORT])) == self._digests[None, SHORT]
            finally:
                model.forget(HANDLE)

        try:
            self._has_failed = not passes(self._model)
        except Exception:
            try:
                self._has_failed = not passes(served)
            except Exception as error:
                raise unsound(self.fingerprint, "it fails on its probes") from error
        self.due = None

    def _learn_new_bans(self) -> None:
        """Bans change the probes' lists. The offered digest, which is checked next, vouches for these."""
        for bans, score in list(self._new_bans.items()):
            with contextlib.suppress(Exception):  # Until there is room, its probes get calls of their own.
                for each, batch in self._batches.items():
                    self._calls = self._calls.plus(Calls(probes=1, probe_tokens=each.tokens))
                    self._digests[bans, each] = digest_of(self._with_probe(score, batch))
                del self._new_bans[bans]
