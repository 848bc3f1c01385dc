"""A constraint is a part of its session's record."""

from pathlib import Path

import pytest

from enbanc.domain.constraints import Constraint
from enbanc.domain.session import Detail
from enbanc.domain.settings import Settings
from enbanc.store import Store, open_store
from enbanc.store.backup import backups
from enbanc.store.tables.recipes import LONG
from tests.store.samples import create

SETTINGS = Settings(
    seed=1, rule=4, constraint=Constraint(choice=("a", "b"), automaton=bytes(range(256)) * 500)
)


@pytest.mark.parametrize("length", [3, LONG])
async def test_it_comes_back_whole_from_a_backup(store: Store, address: str, tmp_path: Path, length: int):
    session = await create(store, settings=SETTINGS, prompt=[7] * length)
    await backups.back_up(address, tmp_path / "backup")
    await backups.restore(tmp_path / "backup", f"{tmp_path}/new.db", removals=address)
    async with await open_store(tmp_path / "new.db") as restored:
        for detail in Detail:
            assert (await restored.sessions.get(session.id, detail)).settings == SETTINGS
