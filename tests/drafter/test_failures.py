"""A drafter that raises or freezes costs only its guesses, and only for a while."""

import asyncio

import numpy as np
import psutil
import pytest
from structlog.testing import capture_logs

from enbanc.coordinator.drafter_host import process as drafter_process
from enbanc.coordinator.drafter_host.folder import DrafterFolder
from enbanc.decoding.arrays import ASK, Batch
from enbanc.decoding.codes import entry_token
from enbanc.drafter.guard import Guarded
from enbanc.drafter.pace import Pace
from enbanc.lab.home import Home
from tests.oracle.toys import Toy

SIZE = 100


def batch_of(*tokens):
    asks = np.zeros(1, ASK)
    asks["trunk_size"], asks["k"], asks["top_p"] = len(tokens), 1, 65536
    return Batch(np.array(tokens, np.int32), asks)


def echo(prefix):
    """Guesses the prefix's last token."""
    if prefix[-1] >= SIZE:
        raise LookupError("Acme will buy Zenith")
    return np.bincount(prefix[-1:], minlength=SIZE).astype(np.float32)


def test_one_that_fails_on_a_text_guesses_at_the_next_and_its_message_is_not_logged():
    drafter = Guarded(Toy("echo", SIZE, echo))
    with capture_logs() as logged:
        for token in 77, 78:
            assert drafter.score(batch_of(1, SIZE)).ends.tolist() == [0, 0]
            assert entry_token(drafter.score(batch_of(1, token)).entries[0]) == token
    assert logged == [{"event": "the drafter failed", "error": "LookupError", "log_level": "error"}]


@pytest.mark.heavy
async def test_one_that_leaves_a_brief_unanswered_for_30_beats_is_started_again(shared_cluster, monkeypatch):
    assert drafter_process._SILENCE_S == 30 * drafter_process._BEAT_S == 30
    monkeypatch.setattr(drafter_process, "_BEAT_S", 1 / 64)
    monkeypatch.setattr(drafter_process, "_SILENCE_S", 30 / 64)
    drafters = asyncio.Queue()
    folder = DrafterFolder("drafter", Home(shared_cluster.directory).model(0), Pace(pass_ms=20))
    with capture_logs() as logged:
        watching = asyncio.create_task(folder.watch(drafters.put_nowait, lambda: None))
        try:
            first = await drafters.get()
            [process] = (each for each in psutil.Process().children() if "enbanc.drafter" in each.cmdline())
            process.suspend()
            await asyncio.sleep(1.5)
            assert process.is_running() and not logged, "it was asked nothing, so it owes nothing"
            first.forget(1)
            async with asyncio.timeout(300):
                second = await drafters.get()
        finally:
            watching.cancel()
    assert second is not first and not process.is_running()
    assert [line["reason"] for line in logged] == ["froze"]
