"""Faults that a sound cluster must survive. Each is for nodes of the role that its name begins with."""

import asyncio
import os
import random
import signal
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import psutil

from tests.sabotage.builds import Patch

_ENDLESS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n"


def _give(trigger: str) -> None:
    (Path(os.environ["SABOTAGE_FOLDER"]) / trigger).touch()


def _take(trigger: str) -> bool:
    """Whether a test has asked for this fault. Only one caller ever hears so."""
    try:
        (Path(os.environ["SABOTAGE_FOLDER"]) / trigger).unlink()
    except FileNotFoundError:
        return False
    return True


def _die(*, with_children: bool = False) -> None:
    for child in psutil.Process().children() if with_children else ():
        child.kill()
    os.kill(os.getpid(), signal.SIGKILL)


def coordinator_dies_around_a_commit(patch: Patch) -> None:
    from enbanc.store.sqlite import database
    from enbanc.store.tables.ledger import Ledger

    append, statements = Ledger.append, database._statements

    def never_committing(*arguments: Any) -> list[Any]:
        database._statements = statements
        return [*statements(*arguments), (_ENDLESS, (), False)]

    async def dying(self: Ledger, appends: Sequence[Any], *rest: Any) -> Any:
        loop = asyncio.get_running_loop()
        if _take("before"):
            _die()
        if _take("in_flight"):
            loop.call_soon(_die)
        if _take("in_transaction"):
            database._statements = never_committing
            loop.call_later(0.3, lambda: _die(with_children=True))
        receipt = await append(self, appends, *rest)
        if _take("after"):
            _die()
        return receipt

    patch(Ledger, "append", dying)


def coordinator_is_overtaken_in_a_commit(patch: Patch) -> None:
    """A coordinator stands still just before a session's first write, until an heir has made that write.

    The heir then writes nothing until the late write has reached the store, so the session is still open.
    """
    from enbanc.store.tables.ledger import Ledger

    append, overtook = Ledger.append, []

    async def racing(self: Ledger, appends: Sequence[Any], *rest: Any) -> Any:
        while overtook and not _take("arrived"):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        overtook.clear()
        first = next((each for each in appends if each.start == 0 and not each.finish_reason), None)
        if late := first and _take("overtake"):
            _give(f"held-{first.session}")
            while not _take("overtaken"):
                time.sleep(0.05)  # noqa: ASYNC251
        receipt = await append(self, appends, *rest)
        if late:
            _give("late-write-refused" if first in receipt.refused else "late-write-accepted")
            _give("arrived")
        elif heirs := [each for each in receipt.committed if _take(f"held-{each.session}")]:
            if heirs[0].finish_reason:  # one write held the whole session, so it takes another
                _give("overtake")
            overtook.append(True)
            _give("overtaken")
        return receipt

    patch(Ledger, "append", racing)


def _rewrite_answers(patch: Patch, rewrite: Callable[[bytes, list[bytes]], list[bytes]]) -> None:
    """Send `rewrite(answer, earlier answers)` in place of each answer of firm-01."""
    from enbanc.wire.frames import CONTROL, PREAMBLE, frame
    from enbanc.worker.node import Uplink

    if "firm-01" not in " ".join(sys.orig_argv):
        return
    write, header, earlier = Uplink.write, len(frame(CONTROL, b"")), []

    def rewriting(self: Uplink, frames: bytes) -> None:
        if frames == PREAMBLE or frames[0] == CONTROL:
            write(self, frames)
            return
        for payload in rewrite(frames[header:], earlier):
            write(self, frame(frames[0], payload))
        earlier.append(frames[header:])

    patch(Uplink, "write", rewriting)


BAD_ANSWERS: dict[str, Callable[[bytes, list[bytes]], list[bytes]]] = {
    "truncated": lambda answer, _: [answer[:-1]],
    "halved": lambda answer, _: [answer[: len(answer) // 2]],
    "padded": lambda answer, _: [answer + b"\x01"],
    "noise": lambda answer, _: [random.Random(0).randbytes(len(answer))],
    "empty": lambda *_: [b""],
    "twice": lambda answer, _: [answer, answer],
    "previous": lambda _, earlier: [earlier[-1]],
    "first_ever": lambda _, earlier: [earlier[0]],
}


def worker_answers_badly(patch: Patch) -> None:
    def rewrite(answer: bytes, earlier: list[bytes]) -> list[bytes]:
        fault = next(filter(_take, BAD_ANSWERS), None)
        return BAD_ANSWERS[fault](answer, earlier) if fault else [answer]

    _rewrite_answers(patch, rewrite)


FATAL_TOKEN = 31_000


def worker_model_fails_on_one_token(patch: Patch) -> None:
    """The model of firm-01 raises in every pass that has a prefix with `FATAL_TOKEN`."""
    from enbanc.models.ngram.model import NgramModel

    if "firm-01" not in " ".join(sys.orig_argv):
        return
    score = NgramModel.score

    def failing(self: NgramModel, batch: Any) -> Any:
        if any(FATAL_TOKEN in batch.prefix(position) for position in range(len(batch.asks))):
            raise FloatingPointError("a score is not a number")
        return score(self, batch)

    patch(NgramModel, "score", failing)
