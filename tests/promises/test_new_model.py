"""A firm rolls out a model without restarting its server."""

import re
import subprocess
import sys

import pytest

from enbanc.models.standins import build_standins
from tests.promises.witness import Witness, request, until

pytestmark = pytest.mark.heavy


async def test_a_worker_loads_and_drops_a_model_while_it_serves(start_cluster):
    cluster = start_cluster()
    file, log = cluster.directory / "config" / "firm-00-0.toml", cluster.directory / "logs" / "firm-00-0.log"
    new = cluster.directory / "firms" / "firm-00" / "model-new"
    new.symlink_to(build_standins(3).firms[1])
    async with Witness(cluster) as user:
        [early] = await user.begin([request(0, max_tokens=300)])
        file.write_text(re.sub(r"(?m)^models = .*", f'models = ["{new}"]', file.read_text()))
        await user.finish()
        await user.assert_right([early])
        command = [
            sys.executable,
            "-m",
            "enbanc",
            "rosters",
            "roll-out",
            "firm-00",
            "--dir",
            cluster.directory,
        ]
        await until(lambda: "model loaded" in log.read_text())
        await until(lambda: subprocess.run(command, check=False).returncode == 0)
        await until(lambda: "model dropped" in log.read_text())
        [late] = await user.begin([request(0, max_tokens=300)])
        await user.finish()
        await user.assert_right([late])
    assert late.tokens != early.tokens
    assert log.read_text().count("serving") == 1


async def test_a_restart_finds_a_model_from_elsewhere_or_says_that_it_is_gone(start_cluster, tmp_path):
    cluster = start_cluster()
    file, new = cluster.directory / "config" / "firm-00-0.toml", tmp_path / "elsewhere"
    new.symlink_to(build_standins(3).firms[1])
    file.write_text(re.sub(r"(?m)^models = \[", f'models = ["{new}", "{tmp_path}", ', file.read_text()))
    command = [sys.executable, "-m", "enbanc", "rosters", "roll-out", "firm-00", "--dir", cluster.directory]
    await until(lambda: subprocess.run(command, check=False).returncode == 0)
    await until(lambda: len(list(cluster.directory.glob("rosters/*.json"))) == 3)
    cluster.stop()
    async with Witness(cluster.start(timeout=120)) as user:
        transcripts = await user.begin([request(0, max_tokens=30)])
        await user.finish()
        await user.assert_right(transcripts)
    cluster.stop()
    [link] = cluster.directory.glob("firms/firm-00/model-*")
    link.unlink()
    cluster.start(timeout=120)
    assert re.search("firm-00/0 is refused: .* needs model", (cluster.directory / "up.log").read_text())
