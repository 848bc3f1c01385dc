from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

import aiohttp
import pytest
import structlog.testing

from enbanc.domain.roster import Member, Roster
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.standins import standin_tokenizer
from enbanc.store import open_store
from tests.gateway.rig import Puppet, Rig


@pytest.fixture(scope="session")
def tokenizer() -> Tokenizer:
    return standin_tokenizer()


@pytest.fixture
async def rig(tmp_path: Path, tokenizer: Tokenizer) -> AsyncIterator[Rig]:
    async with rig_on(tmp_path / "store.db", tokenizer) as made:
        yield made


@asynccontextmanager
async def rig_on(address: str | Path, tokenizer: Tokenizer) -> AsyncIterator[Rig]:
    members = tuple(Member(f"firm-0{seat}", seat + 1.0, f"model-{seat}") for seat in range(3))
    roster = Roster(members, tokenizer.vocabulary, 32768)
    async with AsyncExitStack() as stack:
        stack.enter_context(structlog.testing.capture_logs())  # or they would mix with a command's output
        store = await stack.enter_async_context(await open_store(address))
        await store.rosters.add_tokenizer(tokenizer.fingerprint, tokenizer.to_bytes())
        await store.rosters.add(roster)
        puppet = Puppet(store, roster, tokenizer)
        await puppet.start()
        stack.callback(puppet.crash)
        http = await stack.enter_async_context(aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)))
        rig = Rig(store, puppet, stack, http)
        rig.url = await rig.gateway(admission_wait_s=0.5, heartbeat_s=0.2)
        rig.user, rig.admin = await rig.client("Ada"), await rig.client("operator", admin=True)
        yield rig
