"""The session logic against the real store, with the engine's decisions scripted."""

from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any
from unittest.mock import create_autospec

import pytest

from enbanc.coordinator.engine import Decided, Engine, Halted
from enbanc.coordinator.panel import Panel
from enbanc.coordinator.sessions import LINGER_TICKS, MAX_UNSAVED, RETRY_S, Sessions
from enbanc.domain.roster import Member, Roster
from enbanc.domain.session import NewSession, Span
from enbanc.domain.settings import Settings
from enbanc.models.standins import standin_tokenizer
from enbanc.store import Store, open_store
from enbanc.wire.feed import Commit

TOKENIZER = standin_tokenizer()
ROSTER = Roster((Member("a", 1, "m"), Member("b", 1, "n")), TOKENIZER.vocabulary, 4096)
PROMPT = TOKENIZER.encode("The")
WORDS = TOKENIZER.encode("party shall pay all sums due")[1:]


class Desk:
    """One coordinator's sessions, of which there is one."""

    def __init__(self, store: Store) -> None:
        self.store = store
        self.sessions = Sessions()
        self.engine = create_autospec(Engine, instance=True)
        self.id = ""

    async def start(self, **settings: Any) -> None:
        user = await self.store.accounts.add_user("ada", "a")
        new = NewSession(user=user.id, roster=ROSTER.id, prompt=PROMPT, settings=Settings(seed=1, **settings))
        self.id = (await self.store.sessions.create(new, owner="me"))[0].id
        await self.adopt()

    async def adopt(self) -> None:
        self.sessions.adopt(
            await self.store.sessions.read(self.id), Panel(ROSTER, TOKENIZER, self.engine, 0), 0
        )

    def decide(self, start: int, stop: int, servers: bytes = b"\0\0") -> None:
        count = stop - start
        self.sessions.decided(Decided(self.id, start, WORDS[start:stop], servers * count, [0.25] * count))

    async def commit(self) -> list[Commit]:
        return self.sessions.saved(await self.store.ledger.append(self.sessions.appends()))


@pytest.fixture
async def desk(tmp_path: Path) -> AsyncIterator[Desk]:
    async with await open_store(str(tmp_path / "store.db")) as store:
        await store.rosters.add(ROSTER)
        yield Desk(store)


async def test_tokens_decided_during_a_write_go_into_the_next(desk: Desk) -> None:
    await desk.start()
    desk.decide(0, 2)
    writing = desk.sessions.appends()
    desk.decide(2, 3)
    desk.decide(3, 5, b"\0\1")
    assert desk.sessions.saved(await desk.store.ledger.append(writing)) == [
        Commit(desk.id, 0, WORDS[:2], False)
    ]
    assert await desk.commit() == [Commit(desk.id, 2, WORDS[2:5], False)]
    assert await desk.store.sessions.provenance(desk.id) == [Span(0, 3, b"\0\0"), Span(3, 2, b"\0\1")]


async def test_a_stop_string_across_a_restart_cuts_tokens_provenance_and_mass(desk: Desk) -> None:
    await desk.start(stop=("shall pay",))
    desk.decide(0, 2)
    await desk.commit()
    desk.sessions = Sessions()
    await desk.adopt()
    assert desk.engine.open.call_args.args[1:3] == (PROMPT + WORDS[:2], 2)
    desk.decide(2, 6)
    assert await desk.commit() == [Commit(desk.id, 2, WORDS[2:3], True)]
    session = await desk.store.sessions.get(desk.id)
    assert (session.finish_reason, session.count, session.dropped) == ("stop", 3, 0.75)
    assert await desk.store.sessions.provenance(desk.id) == [Span(0, 3, b"\0\0")]
    assert not desk.sessions.held


async def test_a_fenced_owner_tells_nobody_and_lets_go(desk: Desk) -> None:
    await desk.start()
    await desk.store.ledger.transfer("other", await desk.store.ledger.leases())
    desk.decide(0, 2)
    assert await desk.commit() == []
    assert not desk.sessions.held
    assert (await desk.store.sessions.get(desk.id)).count == 0


async def test_a_contradiction_pauses_then_retries_from_the_last_decided_token(desk: Desk) -> None:
    await desk.start()
    desk.decide(0, 2)
    desk.sessions.halted(Halted(desk.id, 1, "contradiction"), 0)
    desk.sessions.tick(RETRY_S / 2)
    assert desk.sessions.paused == {desk.id: ["b"]}
    desk.sessions.tick(RETRY_S)
    assert desk.sessions.paused == {}
    assert desk.engine.open.call_args.args[1:3] == (PROMPT + WORDS[:2], 2)


async def test_a_disclosure_cap_fails_the_session_and_keeps_its_tokens(desk: Desk) -> None:
    await desk.start()
    desk.decide(0, 2)
    desk.sessions.halted(Halted(desk.id, 0, "disclosure_cap"), 0)
    assert await desk.commit() == [Commit(desk.id, 0, WORDS[:2], True)]
    session = await desk.store.sessions.get(desk.id)
    assert session.state == "failed"
    assert session.failure.startswith("a discloses too few")


async def test_a_moved_session_stays_open_at_the_firms_for_a_moment(desk: Desk) -> None:
    await desk.start()
    desk.sessions.surrender([desk.id])
    desk.decide(0, 2)
    assert desk.sessions.appends() == []
    for _ in range(LINGER_TICKS):
        desk.engine.close.assert_not_called()
        desk.sessions.tick(0)
    desk.engine.close.assert_called_once_with(desk.id)


async def test_a_session_stops_asking_while_the_store_is_away_and_then_goes_on(desk: Desk) -> None:
    await desk.start(max_tokens=4000)
    tokens = WORDS[:1] * MAX_UNSAVED
    desk.sessions.decided(Decided(desk.id, 0, tokens, bytes(2 * MAX_UNSAVED), [0.0] * MAX_UNSAVED))
    desk.engine.close.assert_called_once_with(desk.id)
    assert await desk.commit() == [Commit(desk.id, 0, tokens, False)]
    assert desk.engine.open.call_args.args[1:3] == (PROMPT + tokens, MAX_UNSAVED)


async def test_a_session_that_does_not_fit_is_opened_when_another_ends(desk: Desk) -> None:
    desk.sessions.limit_space({ROSTER.id: 100})
    await desk.start(max_tokens=2)
    first = desk.id
    await desk.start()
    desk.sessions.share_space()
    assert [call.args[0] for call in desk.engine.open.call_args_list] == [first]
    desk.sessions.decided(Decided(first, 0, WORDS[:2], bytes(4), [0.0] * 2))
    desk.sessions.share_space()
    assert [call.args[0] for call in desk.engine.open.call_args_list] == [first, desk.id]
