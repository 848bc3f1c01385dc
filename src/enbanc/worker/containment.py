"""Keeps a model's failure on one prefix from reaching any other position, or the server.

The coordinator would send the same prefix again after a restart, so a crash would stop everybody for good.
"""

from collections.abc import Callable

import numpy as np
import structlog

from enbanc.decoding.allowed import UNGUIDED, Allowed, lists_forbidden
from enbanc.decoding.arrays import ASK, I32, Batch, Lists, joined
from enbanc.decoding.codes import UNIT
from enbanc.decoding.proof import well_formed
from enbanc.models.base import Model, score_within
from enbanc.models.probe import probe
from enbanc.worker.watched import unsound

_NO_LIST = Lists(np.zeros(2, np.int64), np.zeros(0, np.int64), np.zeros(1))
_log = structlog.get_logger()


def forget(model: Model, handle: int) -> None:
    attempt("forget", lambda: model.forget(handle))


def read(model: Model, handle: int, prefix: I32, *, as_batch: bool = False) -> None:
    """Reading only warms a cache. If the prefix is at fault, scoring it will fail too.

    A probe that is due can go in a batch, where it would otherwise take a call of its own.
    """
    asks = np.zeros(1, ASK)
    asks["handle"], asks["trunk_size"], asks["k"], asks["top_p"] = handle, len(prefix), 1, UNIT
    if not attempt(
        "read", lambda: model.score(Batch(prefix, asks)) if as_batch else model.read(handle, prefix)
    ):
        forget(model, handle)


def score(model: Model, batch: Batch, allowed: Allowed = UNGUIDED) -> tuple[Lists, list[int]]:
    """The lists, and the positions that the model cannot score, whose lists are empty.

    Raises Unsound only if the model now fails on the probes too. Then the fault is this server's and no
    session's, and the sessions should go to its twin or wait for its restart.
    """
    failed: list[int] = []
    lists = _score_part(model, batch, allowed, 0, len(batch.asks), failed)
    if failed:
        try:
            probe(model)
        except Exception as error:
            raise unsound(model.fingerprint, "it fails on its probes") from error
    return lists, failed


def _score_part(
    model: Model, batch: Batch, allowed: Allowed, start: int, end: int, failed: list[int]
) -> Lists:
    """Halve the positions until each failure stands alone."""
    part = Batch(batch.tokens, batch.asks[start:end])
    if end - start == 1 and any(_continues(batch, start, earlier) for earlier in failed):
        failed.append(start)  # no session gets past the earlier one, so this list could never be used
        return _NO_LIST
    try:
        return _checked(model, part, allowed)
    except Exception:
        if end == start:
            raise
    if end - start > 1:
        middle = (start + end) // 2
        halves = (start, middle), (middle, end)
        return joined([_score_part(model, batch, allowed, *half, failed) for half in halves])
    # A NaN from another draft may have spread through the cache, so only a fresh one can tell.
    handle, retried = int(part.asks[0]["handle"]), []
    forget(model, handle)
    if attempt("score", lambda: retried.append(_checked(model, part, allowed))):
        return retried[0]
    forget(model, handle)
    failed.append(start)
    return _NO_LIST


def _checked(model: Model, batch: Batch, allowed: Allowed) -> Lists:
    """A coordinator drops the connection of a server that sends a malformed list."""
    lists, vocabulary = score_within(model, batch, allowed), model.vocabulary
    if not well_formed(lists, vocabulary.size, np.array(vocabulary.banned, np.int32)):
        raise ValueError("a list is not part of a distribution")
    if (np.diff(lists.ends) > batch.asks["k"]).any():
        raise ValueError("a list is longer than was asked for")
    if allowed is not UNGUIDED and lists_forbidden(lists, batch.asks, allowed):
        raise ValueError("a list has a token that its constraint forbids")
    return lists


def _continues(batch: Batch, position: int, earlier: int) -> bool:
    start = batch.prefix(earlier)
    return np.array_equal(batch.prefix(position)[: len(start)], start)


def attempt(step: str, call: Callable[[], object]) -> bool:
    """Whether `call` worked. If not, the log names the `step`."""
    try:
        call()
    except Exception as error:  # The error's message may quote the text.
        _log.error("the model failed on one session", step=step, error=type(error).__name__)
        return False
    return True
