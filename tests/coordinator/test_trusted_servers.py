"""The operator may trust every server that passes `enbanc worker check`, as the runbook says."""

import asyncio
import shutil
from pathlib import Path

import pytest

from enbanc.store import open_store
from enbanc.store.database import closing
from enbanc.store.tables.standing import Standings
from tests.coordinator.consortium import COORDINATORS, installed
from tests.coordinator.test_disputes import ABEL, FAULTS, MULLER, TWINS, start_faulty
from tests.promises.witness import PATIENCE_S, Witness, request

pytestmark = pytest.mark.heavy
ONLY_THIS_PROCESS = FAULTS.replace('os.environ["FAULT"] == "skew"', "BAD") + 'BAD = os.path.exists("bad")'


async def test_servers_that_are_trusted_again_serve_from_new_processes(tmp_path: Path) -> None:
    async with installed(tmp_path) as consortium, Witness(consortium) as ada:
        (tmp_path / "sitecustomize.py").write_text(ONLY_THIS_PROCESS)
        shutil.copytree(tmp_path / MULLER, tmp_path / "twin")
        (tmp_path / "bad").touch()
        await start_faulty(consortium, "twin", 1, "none")
        await consortium.logged("twin", "event=attached", len(COORDINATORS))
        (tmp_path / "bad").unlink()
        await consortium.stop(ABEL)
        await start_faulty(consortium, ABEL, 0, "hang")
        await consortium.logged(ABEL, "event=attached", 2 * len(COORDINATORS))
        (tmp_path / "hang").touch()
        [session] = await ada.begin([request(1)])
        async with closing(await open_store(consortium.store)) as store, asyncio.timeout(PATIENCE_S):
            while (await Standings(store).read()).disputes.keys() != TWINS:
                pass

        await consortium.run("status", "--trust", f"{MULLER}/1", expect=None)
        (tmp_path / "hang").unlink()
        await ada.finish()
        consortium.assert_right(session)
        await consortium.run("status", "--trust", f"{MULLER}/0", expect=None)  # It was started by `join`.
        await consortium.logged(MULLER, "event=attached", 2 * len(COORDINATORS))
        assert [consortium.log(name).count("event=serving") for name in (MULLER, "twin")] == [2, 2]


async def test_two_machines_with_one_number_are_not_seated_by_a_coordinator_each(tmp_path: Path) -> None:
    async with installed(tmp_path) as consortium:
        ports = [consortium.ports[name] for name in COORDINATORS]
        only = [("--server=0", "--no-discover", f"--coordinators=127.0.0.1:{port}") for port in ports]
        shutil.copytree(tmp_path / MULLER, tmp_path / "copy")
        await consortium.stop(MULLER)
        await consortium.start(MULLER, "worker", "--config", f"{MULLER}/worker.toml", *only[0])
        await consortium.logged(MULLER, "event=attached", len(COORDINATORS) + 1)
        flags = "--config", "copy/worker.toml", "--identity", "copy/identity"
        await consortium.start("copy", "worker", *flags, *only[1])
        await consortium.logged("copy", f"={COORDINATORS[1]} ")  # It is either attached or refused.
        assert "event=attached" not in consortium.log("copy")
        await consortium.logged("copy", "give each server its own number")
        await consortium.stop(MULLER)
        await consortium.logged("copy", "event=attached")
