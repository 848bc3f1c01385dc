"""A gateway sends a session to a coordinator of the servers that its tag will choose."""

import asyncio
import time

import pytest

from enbanc.coordinator.engine import Engine
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.prefix_cache.sharing import Sharing
from enbanc.domain.session import NewSession, Session
from enbanc.domain.settings import Settings
from enbanc.gateway.cluster.affinities import Affinities, affinity_of
from enbanc.gateway.cluster.catalog import Catalog
from enbanc.tagging.catalogue import Catalogue
from enbanc.tagging.tags import LONG_RUN, shared_secret
from enbanc.tuning import Tuning
from enbanc.wire.cells import Affinity, Place
from enbanc.wire.feed import Status
from enbanc.wire.feeds import Feeds
from tests.gateway.rig import Rig, until
from tests.wire.test_feeds import Feed

FORM = "The Tenant shall keep the Premises in good repair. " * 30


async def test_the_gateway_and_the_coordinators_agree_on_a_position_that_the_user_alone_does_not_give(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    store, catalog, feeds = rig.store, Catalog(rig.store), Feeds(lambda _: None, lambda: None, lambda: None)
    entry, name = await catalog.current(), (await store.precedents.publish("Lease", FORM.strip())).id
    places = {str(n): Place(n / 4, (n + 1) / 4) for n in range(4)}
    for owner, place in places.items():
        feeds.live[Feed()] = Status(owner, 1000, {entry.id: []}, {}, {}, {}, place=place)
    affinities, catalogue = (
        Affinities(store, catalog),
        Catalogue(entry.tokenizer, entry.roster.context),
    )
    await catalogue.update(store.precedents, [name])
    sharing, panel = Sharing(), Panel(entry.roster, entry.tokenizer, Engine(entry.roster, None), 0)
    sharing.secret = await shared_secret(store)
    sharing.set_common({entry.id: catalogue.common})

    def new(word: int, length: int = LONG_RUN) -> NewSession:
        prompt = catalogue.texts[name].tolist() + [100 + word] * length
        return NewSession(user="ada", roster=entry.id, prompt=prompt, settings=Settings(seed=1))

    following = asyncio.create_task(affinities.follow())
    await until(lambda: affinities.ticket(new(0)).tag)
    following.cancel()
    monkeypatch.setattr(time, "time", lambda: 1e9)
    assert affinities.ticket(new(0, LONG_RUN - 1))[1:] == (len(catalogue.texts[name]), LONG_RUN - 1, None)
    owners = set()
    for word in range(60):
        prompt, settings = new(word).prompt, Settings(seed=1)
        session = Session(
            id="s", user="ada", roster=entry.id, prompt=prompt, settings=settings, created_at=time.time()
        )
        panel.engine.open("s", prompt, 0, settings, 0)
        sharing.opened(session, panel, [])
        position = Affinity.of(panel.engine.states.entries["s"].key, 0, Tuning()).position
        owners.add(owner := feeds.choose(entry.id, affinity_of(affinities.ticket(new(word, 2 * LONG_RUN)))))
        assert places[owner].start <= position < places[owner].end
    assert owners == places.keys()


async def test_only_a_users_own_earlier_text_counts_as_warm(rig: Rig) -> None:
    affinities, text = Affinities(rig.store, Catalog(rig.store)), list(range(1000))

    def new(user: str, prompt: list[int]) -> NewSession:
        return NewSession(user=user, roster="r", prompt=prompt, settings=Settings(seed=1))

    affinities.note_saved(new("ada", text))
    assert affinities.ticket(new("ada", text)).unread == 1000 % LONG_RUN
    assert affinities.ticket(new("ada", [*text[:300], 7, *text[301:]])).warm == 2 * LONG_RUN
    assert affinities.ticket(new("grace", text)).warm == 0
