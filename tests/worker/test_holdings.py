import asyncio
import concurrent.futures
import sys
import weakref

import numpy as np
import pytest
from msgspec.structs import replace

from enbanc.config import WorkerConfig
from enbanc.errors import ConfigError
from enbanc.models.firms import load_model
from enbanc.models.standins import build_standins
from enbanc.wire.identity.credentials import Role
from enbanc.wire.link import Serve
from enbanc.worker import holdings as holdings_module
from enbanc.worker import node
from enbanc.worker.holdings import Holdings
from tests.coordinator.court import HELLO, OFFER, until
from tests.engine.rig import MadeUp


async def test_models_follow_the_list_but_one_in_use_is_never_dropped(tmp_path):
    old, new = map(str, build_standins(3).firms[:2])
    holdings = Holdings({old: load_model(build_standins(3).firms[0])})
    [(first, model)] = [(name, weakref.ref(model)) for name, model in holdings.models.items()]

    async def held(folders, in_use, now):
        await holdings.follow(lambda: folders, in_use, now)
        return [offer.model for offer in holdings.offers]

    def unreadable():
        raise ConfigError("half saved")

    assert await held([str(tmp_path), old], set(), 0) == [first]
    await holdings.follow(unreadable, set(), 50)
    [_, second] = await held([str(tmp_path), new], {first}, 51)
    assert await held([new], {first}, 1000) == [first, second]
    assert await held([new], set(), 1001) == [first, second]
    assert await held([new], set(), 1010) == [second]
    assert model() is None


def flat(fingerprint):
    model, size = MadeUp(0), OFFER.vocabulary.size
    model.vocabulary, model.context, model.fingerprint = OFFER.vocabulary, OFFER.context, fingerprint
    model.probabilities = lambda *_: np.full(size, 1 / size, np.float32)
    return model


async def test_a_model_is_dropped_only_on_a_coordinators_word(court, monkeypatch):
    monkeypatch.setattr(holdings_module, "_UNUSED_S", 0)
    monkeypatch.setattr(node, "_FOLLOW_S", 0.01)
    holdings, looks, stop = Holdings({"old": flat("model-a"), "new": flat("model-b")}), [], asyncio.Event()
    court.links.remove(court.panel.id)  # as at a coordinator that has yet to read the store

    def listed():
        looks.append(None)
        return ["new"]

    async def held_after_looking():
        looks.clear()
        await until(lambda: len(looks) > 5)
        return set(holdings.models)

    config = WorkerConfig(firm="a", identity="", models=["new"], coordinators=[court.address])
    worker = node.Worker(config, court.issue(Role.FIRM, "a"), holdings, listed)
    running = asyncio.create_task(worker.run(stop))
    await until(lambda: court.links.servers)
    assert await held_after_looking() == {"model-a", "model-b"}
    court.links.require([court.panel.roster])
    await until(lambda: any(uplink.needed for uplink in worker.connections))
    assert await held_after_looking() == {"model-a", "model-b"}
    court.links.servers["a", 0].close("an outage")
    await until(lambda: court.links.servers)
    assert await held_after_looking() == {"model-a", "model-b"}
    court.links.require([court.convene("model-b").roster])
    await until(lambda: set(holdings.models) == {"model-b"})
    stop.set()
    await running


def offers(present, *others):
    model = flat(present)
    model.formers = [flat(name) for name in ("model-a", *others)]
    holdings = Holdings({"folder": model})
    assert holdings.models["model-a"]._model is model.formers[0]
    return holdings.offers


async def test_a_former_fingerprint_may_have_been_noted_with_another_name_of_the_model(court):
    for server, names in enumerate([["reversed"], ["sorted", "reversed"]]):
        link = await court.join(replace(HELLO, server=server, offers=offers(*names)))
        assert await link.got.get() == Serve(1, "model-a")


async def test_an_older_roster_is_served_under_the_former_fingerprint_by_one_model_only(court):
    first = await court.join(replace(HELLO, offers=offers("clipped")))
    assert await first.got.get() == Serve(1, "model-a")
    twin = await court.join(replace(HELLO, server=1, offers=offers("unclipped")))
    assert "configured otherwise" in (await twin.got.get()).reason
    await until(lambda: not any(each._errand for each in court.links.servers.values()))
    assert len(court.panel.seats) == 1
    seatable = [[offer.model for offer in court.links.servers["a", n].status().offers] for n in (0, 1)]
    assert seatable == [["clipped", "model-a"], ["unclipped"]]


def test_a_folder_that_does_not_load_stops_a_start_only_if_it_is_the_only_one(tmp_path):
    holdings, [reason] = Holdings.load([str(tmp_path), str(build_standins(3).firms[0])])
    assert (len(holdings.models), str(tmp_path) in reason) == (1, True)
    with pytest.raises(ConfigError, match=tmp_path.name):
        Holdings.load([str(tmp_path)])


async def test_no_error_in_reading_the_settings_ends_the_worker():
    def broken():
        raise RecursionError

    await (holdings := Holdings({"m": flat("model-a")})).follow(broken, set(), 0)
    assert list(holdings.models) == ["model-a"]


@pytest.mark.parametrize(
    ("spoil", "reason"),
    [
        (lambda model: setattr(model, "open_tokens", 4096.0), "open_tokens"),
        (lambda model: setattr(model, "context", 4096.0), "context"),
        (lambda model: setattr(model, "context", np.int64(4096)), "int64"),
        (lambda model: setattr(model, "fingerprint", "x" * 257), "256"),
        (lambda _: sys.exit("no accelerator is free"), "accelerator"),
    ],
)
async def test_a_model_that_cannot_be_offered_is_only_a_folder_that_fails(monkeypatch, spoil, reason):
    def load(folder):
        model = flat(folder.name)
        if folder.name == "new":
            spoil(model)
        return model

    monkeypatch.setattr(holdings_module, "load_model", load)
    holdings, [failure] = Holdings.load(["old", "new"])
    assert reason in failure
    await holdings.follow(lambda: ["old", "new"], None, 0)
    assert [offer.model for offer in holdings.offers] == ["old"]


@pytest.mark.parametrize("error", [StopIteration, asyncio.CancelledError, concurrent.futures.CancelledError])
async def test_an_error_that_no_future_can_carry_is_only_a_folder_that_fails(monkeypatch, error):
    def load(folder):
        if folder.name == "broken":
            raise error
        return flat(folder.name)

    monkeypatch.setattr(holdings_module, "load_model", load)
    holdings = Holdings({"old": flat("old")})
    for _ in range(2):
        async with asyncio.timeout(30):
            await holdings.follow(lambda: ["old", "broken", "new"], None, 0)
    assert [offer.model for offer in holdings.offers] == ["old", "new"]
    assert Holdings.load(["old", "broken"])[1] == [error.__name__]


async def test_only_a_model_that_is_in_use_ends_the_server_by_going_wrong(court, monkeypatch):
    monkeypatch.setattr(node, "_PROBE_S", 0.01)
    used, spare = MadeUp(0), MadeUp(1)
    config = WorkerConfig(firm="a", identity="", models=["spare", "used"], coordinators=[court.address])
    worker = node.Worker(config, court.issue(Role.FIRM, "a"), Holdings({"spare": spare, "used": used}))
    worker._in_use = lambda: {used.fingerprint}
    spare.probabilities = MadeUp(2).probabilities
    probes = asyncio.create_task(worker._probes())
    await until(lambda: probes.done() or len(worker.holdings.offers) == 1)
    assert (probes.done(), list(worker.holdings.models)) == (False, [used.fingerprint])
    used.probabilities = spare.probabilities
    with pytest.raises(node.Unsound):
        await probes


async def test_a_process_in_which_a_spare_model_went_wrong_loads_none_and_ends_if_it_is_needed(monkeypatch):
    monkeypatch.setattr(holdings_module, "load_model", lambda folder: flat(folder.name))
    holdings = Holdings({"used": flat("used"), "spare": flat("spare")})
    assert holdings.withdraw("spare", {"used"})
    for now in range(3):
        await holdings.follow(lambda: ["used", "spare", "copy"], {"used"}, now * 3600)
    assert [offer.model for offer in holdings.offers] == ["used"]
    with pytest.raises(node.Unsound):
        await holdings.follow(lambda: ["used", "spare"], {"used", "spare"}, 0)
