"""An operator can swap drafters while sessions run."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import Conditions, Drafter, Firm
from enbanc.lab.home import Home
from enbanc.models.drafters import load_drafter
from enbanc.models.standins import distilled_drafter, trigram_drafter
from tests.promises.witness import Witness, request, until


@pytest.mark.heavy
async def test_sessions_write_on_through_a_damaged_drafter_and_a_new_one(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    link, damaged = tmp_path / "drafter", shutil.copytree(distilled_drafter(), tmp_path / "damaged")
    (damaged / "codes").write_bytes(b"")
    link.symlink_to(trigram_drafter())
    cluster = start_cluster(Conditions((Firm(pass_ms=50),) * 3), "--drafter", str(link))
    log = Home(cluster.directory).log("coordinator-0")

    async def swap(folder: Path, logged: str) -> None:
        link.unlink()
        link.symlink_to(folder)
        await until(lambda: logged in log.read_text())

    async with Witness(cluster) as user:
        transcripts = await user.begin([request(number, max_tokens=3000) for number in range(2)])
        await swap(damaged, "the old one stays")
        await swap(distilled_drafter(), load_drafter(distilled_drafter()).fingerprint)
        assert all(0 < len(transcript.tokens) < 3000 for transcript in transcripts)
        await user.finish()
        await user.assert_right(transcripts)
    assert log.read_text().count("drafter in use") == 2


@pytest.mark.heavy
async def test_the_directorys_drafter_can_be_swapped_after_another_was_chosen_at_the_start(
    start_cluster: Callable[..., Cluster],
) -> None:
    home = Home(start_cluster(Conditions((Firm(),) * 2, drafter=Drafter("trigram", 6, 3))).directory)
    log = home.log("coordinator-0")
    await until(lambda: load_drafter(trigram_drafter()).fingerprint in log.read_text())
    home.drafter.rename(home.root / "drafter-1")
    shutil.copytree(distilled_drafter(), home.root / "drafter-2").rename(home.drafter)
    await until(lambda: load_drafter(distilled_drafter()).fingerprint in log.read_text())
