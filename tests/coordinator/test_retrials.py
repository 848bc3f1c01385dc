"""The operator may trust every server that passes `enbanc worker check`, as the runbook says."""

import asyncio
import shutil
from pathlib import Path

import pytest

from tests.coordinator.consortium import COORDINATORS, installed
from tests.coordinator.test_disputes import ABEL, FAULTS, MULLER, start_faulty
from tests.promises.witness import PATIENCE_S, Witness, request

pytestmark = pytest.mark.heavy
ONLY_THIS_PROCESS = FAULTS.replace('os.environ["FAULT"] == "skew"', 'os.path.exists(f"skew-{os.getpid()}")')


async def test_of_two_in_dispute_the_process_that_has_gone_wrong_ends(tmp_path: Path) -> None:
    async with installed(tmp_path) as consortium, Witness(consortium) as ada:
        (tmp_path / "sitecustomize.py").write_text(ONLY_THIS_PROCESS)
        shutil.copytree(tmp_path / MULLER, tmp_path / "twin")
        await start_faulty(consortium, "twin", 1, "none")
        await consortium.stop(ABEL)
        await start_faulty(consortium, ABEL, 0, "hang")
        await consortium.logged("twin", "event=attached", len(COORDINATORS))
        await consortium.logged(ABEL, "event=attached", 2 * len(COORDINATORS))
        for fault in "hang", f"skew-{consortium.nodes['twin'].pid}":
            (tmp_path / fault).touch()
        [session] = await ada.begin([request(1)])
        async with asyncio.timeout(PATIENCE_S):
            assert await consortium.nodes["twin"].wait() == 1
        del consortium.nodes["twin"]
        assert "otherwise than a new process" in consortium.log("twin")
        await consortium.logged(MULLER, "a new process scores the disputed position as this one does")

        (tmp_path / "hang").unlink()
        for number in 1, 0:
            await consortium.run("status", "--trust", f"{MULLER}/{number}", expect=None)
        await ada.finish()
        consortium.assert_right(session)
