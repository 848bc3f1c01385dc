"""Stores and backups of each release. Their schemas are 1, 5, 5, 6 and 7."""

import asyncio
import os
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from enbanc.lab.keeper import check_database
from enbanc.store import open_store
from enbanc.wire.identity.authority import Authority
from tests.upgrade.releases import unpack
from tests.upgrade.stores import enbanc, upgrade

pytestmark = pytest.mark.heavy

RELEASES = ["34a7c3e", "5b9b6e0", "4306bb9", "e57d2b1", "988ffa1c"]


@pytest.mark.parametrize("store", ["sqlite", "postgres"])
@pytest.mark.parametrize("release", RELEASES)
def test_a_store_and_its_backup_open_whole(tmp_path: Path, release: str, store: str) -> None:
    upgrade(tmp_path, unpack(release), store)


@pytest.mark.parametrize("release", RELEASES)
def test_a_release_refuses_a_store_that_today_has_opened(tmp_path: Path, release: str) -> None:
    """It would drop settings that it does not know, such as `stop_at_clause_end`, and write other text."""
    command = "users", "admin", "--store", str(tmp_path / "store.db")
    enbanc(*command, env=(released := unpack(release)))
    asyncio.run(_open_as_a_node(tmp_path / "store.db"))
    old = [sys.executable, "-m", "enbanc", *command]
    refusal = subprocess.run(old, env=os.environ | released, capture_output=True, text=True)
    assert refusal.returncode and "upgrade enbanc" in refusal.stderr


async def _open_as_a_node(store: Path) -> None:
    await (await open_store(store)).close()


@pytest.mark.parametrize("command", ["users admin", "ca revoke firm-00", "up"])
@pytest.mark.parametrize("release", RELEASES[-2:])
def test_a_refused_command_leaves_a_store_to_the_release_that_serves_it(
    tmp_path: Path, command: str, release: str
) -> None:
    store, released = str(tmp_path / "store.db"), unpack(release)
    enbanc("users", "admin", "--store", store, env=released)
    if command == "up":
        home = Mock(**{"identity.return_value.admin_key": "another installation's"})
        with pytest.raises(Exception, match="holds another installation"):
            check_database(home, store)
    else:
        env = os.environ | {"ENBANC_CA": str(Authority.create(tmp_path / "ca").folder), "ENBANC_STORE": store}
        refusal = subprocess.run(
            [sys.executable, "-m", "enbanc", *command.split()], env=env, capture_output=True
        )
        assert refusal.returncode and b"earlier release" in refusal.stderr
    enbanc("users", "admin", "--store", store, env=released)
