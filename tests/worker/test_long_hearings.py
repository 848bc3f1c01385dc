"""A hearing about a long text does not stop the witness's own sessions."""

import asyncio
from unittest.mock import Mock

import numpy as np

from enbanc.config import WorkerConfig
from enbanc.decoding.codes import UNIT
from enbanc.forest import varint
from enbanc.forest.work import Terms
from enbanc.wire.hearing import Summons
from enbanc.wire.identity.credentials import Role
from enbanc.worker.holdings import Holdings
from enbanc.worker.node import Worker
from enbanc.worker.testimony import give_testimony
from tests.coordinator.court import until
from tests.worker.summing import Summing


async def test_the_disputed_text_is_read_in_slices_between_passes(court):
    model, uplink, computed = Summing(), Mock(), []
    model.read_tokens = 50
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=[court.address])
    worker = Worker(config, court.issue(Role.FIRM, "a"), Holdings({"m": model}))
    worker.scorer.next_pass = lambda _: computed.append(model.computed)
    terms = Terms(1, 400, 8, UNIT, key=0, heat=0, reach=0, audit=0)
    summons = Summons(0, model.fingerprint, model.vocabulary.banned, terms, varint.pack(np.full(390, 7)))
    worker.summonses.append((uplink, summons))
    computed.append(model.computed)
    passes = asyncio.create_task(worker._passes())
    try:
        await until(lambda: uplink.send.called)
    finally:
        passes.cancel()
    uplink.send.assert_called_once_with(give_testimony(Summing(), summons))
    assert np.diff(computed).max() < 2 * model.read_tokens
