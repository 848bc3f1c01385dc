"""A process that has been in dispute is not seated again on the strength of a check of another process."""

import asyncio
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from enbanc.config import WorkerConfig
from enbanc.coordinator.firms.links import DisputeCase
from enbanc.coordinator.firms.vetting import Vetting
from enbanc.coordinator.verify.events import Evidence
from enbanc.decoding.codes import UNIT
from enbanc.forest import varint
from enbanc.forest.work import Terms
from enbanc.models.firms import load_model
from enbanc.models.standins import build_standins
from enbanc.store.tables.standing import ServerId, Standings
from enbanc.wire.capabilities import Capability
from enbanc.wire.hearing import Summons
from enbanc.wire.identity.credentials import Role
from enbanc.wire.link import Serve
from enbanc.worker import containment
from enbanc.worker.holdings import Holdings
from enbanc.worker.node import Worker
from enbanc.worker.watched import Unsound
from tests.coordinator.court import HELLO, OFFER, Court, until

SERVER, TWIN = ServerId("a", 0), ServerId("a", 1)
TERMS, TEXT = Terms(1, 400, 8, UNIT, key=0, heat=0, reach=0, audit=0), np.array([1, 500, 600])


@pytest.mark.heavy
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="WRONG-61: a retrial is a small pass")
async def test_a_process_that_is_wrong_only_in_batches_does_not_outlive_its_dispute(
    court: Court, monkeypatch
) -> None:
    sound = containment.score

    def wrong_from_the_seventh_row(model, batch):
        lists, failed = sound(model, batch)
        entries = lists.entries[lists.ends[:7][-1] : lists.ends[-1]]
        entries[entries & 0xFFFF > 2048] -= 2048
        return lists, failed

    model = load_model(folder := build_standins(3).firms[0])
    config = WorkerConfig(firm="a", identity="", models=[str(folder)], coordinators=[court.address])
    worker = Worker(config, court.issue(Role.FIRM, "a"), Holdings({str(folder): model}, 1))
    monkeypatch.setattr(containment, "score", wrong_from_the_seventh_row)
    summons = Summons(0, model.fingerprint, model.vocabulary.banned, TERMS, varint.pack(TEXT), retrial=True)
    with pytest.raises(Unsound):
        await worker._testify(Mock(), summons)


MISSED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-35: a summons is sent once")


@pytest.mark.parametrize(
    "mishap", ["none", pytest.param("away", marks=MISSED), pytest.param("finder dies", marks=MISSED)]
)
async def test_an_accused_process_is_retried_before_it_is_seated_again(court: Court, mishap: str) -> None:
    hello = replace(HELLO, capabilities=frozenset({Capability.HEARINGS}), process=1)
    vetting, server = Vetting(court.store, court.links), await court.join(hello)
    while not isinstance(await server.got.get(), Serve):
        pass
    case = DisputeCase([SERVER, TWIN], OFFER.model, (), Evidence(TERMS, TEXT))
    court.links.on_dispute(dict.fromkeys(case.parties, "they disagreed"), case)
    await vetting.review()
    if mishap != "none":
        server.close("the link is lost")
        await until(lambda: not court.links.servers)
    if mishap == "finder dies":
        court.restart()
        vetting = Vetting(court.store, court.links)
    else:
        await vetting.hold_hearing()
    await vetting.review()
    if mishap != "none":
        server = await court.join(hello)
        await until(lambda: court.links.servers)

    await Standings(court.store).settle(SERVER)
    await vetting.review()
    async with asyncio.timeout(60):
        while not isinstance(first := await server.got.get(), Serve | Summons):
            pass
    assert isinstance(first, Summons) and first.retrial
