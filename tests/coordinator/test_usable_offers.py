"""Only an offer that would be seated can enter a roster."""

import asyncio

import pytest
from msgspec.structs import replace

from enbanc.config import WorkerConfig
from enbanc.wire.identity.credentials import Role
from enbanc.wire.link import Notice, Serve
from enbanc.worker.holdings import Holdings
from enbanc.worker.node import Worker
from tests.coordinator.court import HELLO, OFFER, Court, until
from tests.worker.test_holdings import flat


def offered(court: Court) -> list[tuple[str, str]]:
    return [(x.model, x.successor) for server in court.links.servers.values() for x in server.status().offers]


async def test_a_model_of_no_present_roster_is_still_held_to_its_first_probes(court: Court) -> None:
    assert await court.links.trust.pin("a", 0, "earlier", "as it first scored")
    await court.join(replace(HELLO, offers=[replace(OFFER, model=name) for name in ("earlier", "new")]))
    await until(lambda: ("new", "") in offered(court))
    assert offered(court) == [("new", "")]
    assert await court.links.trust.pin("a", 1, "new", "another"), "an offer alone pins nothing"


async def test_of_two_folders_with_one_former_fingerprint_the_pinned_one_serves(court: Court) -> None:
    models = {name: flat(name) for name in ("new", "old")}
    for model in models.values():
        model.formers = [flat("model-a")]
    assert await court.links.trust.pin("a", 0, "model-a", "", "old")
    config = WorkerConfig(firm="a", identity="", models=list(models), coordinators=[court.address])
    worker, stop = Worker(config, court.issue(Role.FIRM, "a"), Holdings(models)), asyncio.Event()
    running = asyncio.create_task(worker.run(stop))
    try:
        await until(lambda: worker.routes and len(offered(court)) >= 3)
        assert worker.scorer.model(*worker.routes)._model is models["old"].formers[0]
        assert offered(court) == [("new", ""), ("old", ""), ("model-a", "old")]
    finally:
        stop.set()
        await running


@pytest.mark.parametrize("pinned", ["with fewer ends", "other scores"])
async def test_a_digest_from_before_a_token_was_made_an_end_still_seats_it(court: Court, pinned: str) -> None:
    assert await court.links.trust.pin("a", 0, OFFER.model, pinned)
    server = await court.join(replace(HELLO, offers=[replace(OFFER, earlier_probes=("with fewer ends",))]))
    assert isinstance(await server.got.get(), Notice if pinned == "other scores" else Serve)
