"""A back end as a server calls it. Nothing that it computes leaves until it has proved itself afterwards."""

import numpy as np
import structlog

from enbanc.decoding.arrays import I32, Batch, Lists, joined
from enbanc.models.base import Model, States, Stretches
from enbanc.models.probe import PROBE_TOKENS, SHORT_PROBE_TOKENS, probe, short_probe
from enbanc.models.relay import Relay


class Unsound(RuntimeError):
    """This process no longer computes a model. If that is in use, only a new process can be believed."""

    def __init__(self, model: str, reason: str) -> None:
        super().__init__(f"model {model}: {reason}")
        self.model = model


def unsound(model: str, reason: str) -> Unsound:
    structlog.get_logger().error("a model has gone wrong in this process", model=model, reason=reason)
    return Unsound(model, reason)


class Watched(Relay):
    """Its results are copies, since a back end may fill the same buffer at its next call."""

    def __init__(self, model: Model, probed: str) -> None:
        """`probed` is the digest that the server offers."""
        super().__init__(model)
        self._digests = {short_probe: short_probe(model), probe: probed}
        self._used = False
        self.prove(self, fully=True)  # so the short probe's digest is that of the model that is offered

    def prove(self, served: Model, *, fully: bool) -> int:
        """Raise Unsound unless it scores as it did at first. Unless `fully`, only if it has been used since.

        A probe takes the room that is kept for drafts. Only if that fails does `served` make more.
        Returns the tokens that it scored.
        """
        if fully or self._used:
            test = probe if fully else short_probe
            try:
                found = test(self._model)
            except Exception:
                try:
                    found = test(served)
                except Exception as error:
                    raise unsound(self.fingerprint, "it fails on its probes") from error
            finally:
                self._used = False
            if found != self._digests[test]:
                raise unsound(self.fingerprint, "it scores its probes otherwise than when it was loaded")
            return PROBE_TOKENS if fully else SHORT_PROBE_TOKENS
        return 0

    def _use(self) -> Model:
        self._used = True
        return self._model

    def select(self, batch: Batch, banned: I32) -> Lists:
        return joined([self._use().select(batch, banned)] if len(batch.asks) else [])

    def score(self, batch: Batch) -> Lists:
        return joined([self._use().score(batch)] if len(batch.asks) else [])

    def export(self, stretches: Stretches) -> States:
        return np.array(self._use().export(stretches), order="C")
