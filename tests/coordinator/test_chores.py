"""One bad record, or one exception, ends neither a coordinator nor its chore."""

import asyncio
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from enbanc.config import CoordinatorConfig
from enbanc.coordinator.engine import Engine
from enbanc.coordinator.firms.links import Links
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.firms.trust import Trust
from enbanc.coordinator.intake import Intake
from enbanc.coordinator.repeating import repeat
from enbanc.coordinator.sessions import OwnedSessions
from enbanc.domain.session import NewSession
from enbanc.domain.settings import Settings
from enbanc.store import Append, Store, StoreError, open_store
from enbanc.store.tables import segments
from tests.coordinator.court import until
from tests.coordinator.test_sessions import PROMPT, ROSTER, TOKENIZER, WORDS

NEW = NewSession(user="ada", roster=ROSTER.id, prompt=PROMPT, settings=Settings(seed=1))
REQUEST, TAIL = "UPDATE sessions SET request = $2 WHERE id = $1", "UPDATE live SET tail = $2 WHERE id = $1"


def request(**changes: object) -> bytes:
    return msgspec.msgpack.encode(replace(NEW, **changes))


DAMAGES = {
    "undecodable request": (REQUEST, b"\xc1"),
    "foreign prompt": (REQUEST, request(prompt=[1, 1 << 20])),
    "impossible settings": (REQUEST, request(settings=Settings(seed=1, k=0))),
    "undecodable output": (TAIL, b"\xff" * 9),
    "foreign output": (TAIL, segments.pack([40_000, 5], bytes(4))),
    "lost output": (TAIL, segments.pack(WORDS[:1], bytes(2))),
    "too many firms": (TAIL, segments.pack(WORDS[:2], bytes(6))),
}


@pytest.fixture
async def store(tmp_path: Path) -> AsyncIterator[Store]:
    async with await open_store(str(tmp_path / "store.db")) as store:
        await store.rosters.add(ROSTER)
        yield store


@pytest.mark.parametrize("damage", DAMAGES)
async def test_a_damaged_session_fails_alone(store: Store, damage: str) -> None:
    names = [(await store.sessions.create(NEW, owner="me"))[0].id for _ in range(5)]
    await store.ledger.append([Append(name, 0, 0, WORDS[:2], bytes(4)) for name in names])
    statement, content = DAMAGES[damage]
    await store.database.write(statement, damaged := names.pop(2), content)
    links, sessions = Links(Trust(store, None), 60, lambda: None, lambda: None), OwnedSessions()
    links.add(Panel(ROSTER, TOKENIZER, Engine(ROSTER, None), 0))
    intake = Intake("me", CoordinatorConfig(store="", identity=""), store, links, sessions, lambda: None)
    intake.want([damaged, *names])
    await intake.adopt()
    assert sessions.held.keys() == set(names)
    await intake.adopt()
    assert [lease.session for lease in await store.ledger.leases()] == names
    rows = await store.database.read("SELECT finish_reason, failure FROM sessions WHERE id = $1", damaged)
    assert [tuple(row) for row in rows] == [("failed", "the stored record of this session is damaged")]


async def test_a_chore_goes_on_after_any_exception() -> None:
    errors = [KeyError(), StoreError("disk I/O error"), None]

    async def chore() -> None:
        if errors and (error := errors.pop(0)):
            raise error

    running = asyncio.create_task(repeat(0.01, chore))
    await until(lambda: not errors or running.done())
    assert not running.done()
    running.cancel()
