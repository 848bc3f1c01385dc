"""The cache's calls to a model.

The cache keeps its books at once, on the event loop. The model may be in a pass then, so the calls that
make the books true are queued, and run in order on the model's thread before the next pass.
"""

from collections.abc import Callable, Iterable

import structlog

from enbanc.decoding.arrays import I32
from enbanc.models.base import Model, Saved

Chore = Callable[[], None]


def run_chores(chores: Iterable[Chore]) -> None:
    """A chore that fails leaves something unread, which the model reads when it next needs it."""
    for chore in chores:
        try:
            chore()
        except Exception as error:  # The error's message may quote the text.
            structlog.get_logger().error("the prefix cache failed on one text", error=type(error).__name__)


def save(model: Model, handle: int, prefix: I32, start: int) -> Saved:
    states = model.save(handle, prefix, start)
    if len(states) != len(prefix) - start:
        raise ValueError("`save` gave the wrong number of rows")
    return states


def restore(model: Model, handle: int, prefix: I32, states: list[Saved]) -> None:
    """After a failure the handle has no cache, so half-copied states are never scored from."""
    try:
        model.restore(handle, prefix, states)
    except Exception:
        model.forget(handle)
        raise
