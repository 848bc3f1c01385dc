"""A new primary asks whether the off-site archive has more log than it has."""

from pathlib import Path
from unittest.mock import MagicMock

import pytest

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
