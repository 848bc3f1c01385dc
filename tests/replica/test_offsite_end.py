"""A new primary asks whether the off-site archive has more log than it has."""

import json
import re
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock

import pytest

from enbanc.replica.archive import shipper, writes
from enbanc.replica.archive.failures import Hindrance
from enbanc.replica.archive.offsite import Holdings, Offsite, Part
from enbanc.replica.election.timelines import SEGMENT, History
from enbanc.replica.postgres.programs import ProgramFailed


async def test_a_last_part_that_cannot_be_read_is_not_taken_for_an_empty_one(tmp_path: Path) -> None:
    history = History(1, {})

    async def run(*command: object, **_: object) -> str:
        if "repo-ls" in command:
            return Part(history.file(SEGMENT)).name
        raise ProgramFailed("the bucket does not answer")

    offsite = Offsite(MagicMock(run=run), tmp_path, MagicMock())
    with pytest.raises(Hindrance, match="cannot be read"):
        await offsite.exceeds(Holdings([], history, history.file(0)), SEGMENT + 100)


@pytest.mark.parametrize("were_stopped", [False, True])
async def test_old_disks_stay_stopped_though_the_newest_history_is_missing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, were_stopped: bool
) -> None:
    """They have begun timeline 2 anew, and the archive has log of the first that had this number."""

    async def run(*command: object, **_: object) -> str:
        if "info" in command:
            archive = [{"id": "17-1", "max": History(1, {}).file(SEGMENT)}]
            return json.dumps([{"repo": [{"status": {"code": 0}}], "archive": archive, "backup": []}])
        wanted = [str(x).removeprefix("--filter=") for x in command if str(x).startswith("--filter=")]
        folders = "0000000100000000", "0000000200000000"
        return "\n".join(name for name in folders for each in wanted if re.search(each, name))

    disk, archiver = MagicMock(programs=MagicMock(run=run), scratch=tmp_path), MagicMock()
    archiver.place.history = History(2, {1: 2 * SEGMENT + 100})
    for name in "require_room", "claim", "keep_history":
        monkeypatch.setattr(Offsite, name, AsyncMock())
    monkeypatch.setattr(Offsite, "attach", MagicMock())
    monkeypatch.setattr(shipper, "archive_key", lambda _: "key")
    monkeypatch.setattr(shipper, "fetch", AsyncMock(return_value=[(3 * SEGMENT,)]))
    monkeypatch.setattr(writes, "are_stopped", AsyncMock(side_effect=[were_stopped, True, True]))
    monkeypatch.setattr(writes, "stop", AsyncMock())
    monkeypatch.setattr(writes, "allow", allow := AsyncMock())
    primary = shipper.Shipper(MagicMock(identity="id"), str(tmp_path), disk, MagicMock(), archiver)
    with pytest.raises(Hindrance, match="damaged" if were_stopped else "this store lacks"):
        await primary._resume(MagicMock())
    allow.assert_not_called()
