"""Two servers of a firm that have disagreed, on real processes."""

import asyncio
import contextlib
import shutil
import signal
import sqlite3
from collections.abc import AsyncIterator
from pathlib import Path

import psutil
import pytest

from enbanc.store import open_store
from enbanc.store.database import closing
from enbanc.store.tables.standing import ServerId, Standings
from tests.coordinator.consortium import COORDINATORS, FIRMS, Consortium, installed
from tests.coordinator.court import until
from tests.promises.witness import PATIENCE_S, Transcript, Witness, request

pytestmark = pytest.mark.heavy
ABEL, MULLER = FIRMS
TWINS = {ServerId(MULLER, 0), ServerId(MULLER, 1)}
FAULTS = '''
"""Faults of a worker that its probes do not show."""
import os
import time

from enbanc.worker import containment

sound = containment.score


def score(model, batch, *more):
    while os.path.exists(os.environ["FAULT"]):
        time.sleep(0.01)
    lists, failed = sound(model, batch, *more)
    if os.environ["FAULT"] == "skew":
        entries = lists.entries[: lists.ends[-1]]
        entries[entries & 0xFFFF > 2048] -= 2048
    return lists, failed


containment.score = score
'''


async def start_faulty(consortium: Consortium, name: str, number: int, fault: str) -> None:
    flags = "--config", f"{name}/worker.toml", "--server", number
    await consortium.start(name, "worker", *flags, PYTHONPATH=str(consortium.folder), FAULT=fault)


async def seat_faulty_twin(consortium: Consortium) -> None:
    (consortium.folder / "sitecustomize.py").write_text(FAULTS)
    shutil.copytree(consortium.folder / MULLER, consortium.folder / "twin")
    await start_faulty(consortium, "twin", 1, "skew")
    await consortium.stop(ABEL)
    await start_faulty(consortium, ABEL, 0, "hang")
    await consortium.logged("twin", "event=attached", len(COORDINATORS))
    await consortium.logged(ABEL, "event=attached", 2 * len(COORDINATORS))


def held(consortium: Consortium) -> list[Path]:
    """The disputes that the sound twin keeps on its disk."""
    return list((consortium.folder / MULLER).rglob("dispute-*"))


def disputes_found(consortium: Consortium) -> int:
    return sum(consortium.log(name).count("servers are in dispute") for name in COORDINATORS)


async def assert_paused(consortium: Consortium, ada: Witness, session: Transcript, refusals: int) -> None:
    for name in COORDINATORS:
        await consortium.logged(name, f'event="server refused" server={MULLER}/0', refusals)
    async with asyncio.timeout(PATIENCE_S):
        while f"enbanc status --trust '{MULLER}/1'" not in await consortium.run("status", expect=None):
            pass
        while (await ada.session(session))["waiting_for"] != [MULLER]:
            pass
    status, refusal = await ada.call("POST", "/v1/sessions", json=request(2))
    assert (status, MULLER in refusal["error"]["message"]) == (503, True)
    assert (await ada.session(session))["count"] == 0


async def test_neither_decides_a_token_anywhere_until_the_operator_trusts_one(tmp_path: Path) -> None:
    async with installed(tmp_path) as consortium, Witness(consortium) as ada:
        await seat_faulty_twin(consortium)

        (tmp_path / "hang").touch()  # so that no token is decided before both twins have answered
        [session] = await ada.begin([request(1)])
        await consortium.logged(MULLER, 'event="not in use"')
        (tmp_path / "hang").unlink()
        await assert_paused(consortium, ada, session, refusals=1)

        for name in "twin", *COORDINATORS:
            await consortium.stop(name)
        found = disputes_found(consortium)
        await start_faulty(consortium, "twin", 1, "skew")
        for name in COORDINATORS:
            await consortium.start_node(name)
        await assert_paused(consortium, ada, session, refusals=2)
        assert disputes_found(consortium) == found, "the twins were seated, and disagreed anew"

        await consortium.run("status", "--trust", f"{MULLER}/0", expect=None)
        await ada.finish()
        consortium.assert_right(session)
        assert f"{MULLER}/1 is refused" in await consortium.run("status", expect=1)


async def test_with_three_servers_only_the_faulty_one_stays_out(tmp_path: Path) -> None:
    async with installed(tmp_path) as consortium, Witness(consortium) as ada:
        await seat_faulty_twin(consortium)
        await consortium.start("third", "worker", "--config", f"{MULLER}/worker.toml", "--server", 2)
        await consortium.logged("third", "event=attached", len(COORDINATORS))
        (tmp_path / "hang").touch()
        sessions = await ada.begin([request(seed) for seed in range(8)])
        await consortium.logged("twin", 'event="not in use"')
        (tmp_path / "hang").unlink()
        await ada.finish()
        for session in sessions:
            consortium.assert_right(session)
        async with closing(await open_store(consortium.store)) as store, asyncio.timeout(PATIENCE_S):
            while (await Standings(store).read()).disputes.keys() != {ServerId(MULLER, 1)}:
                pass


async def test_trusting_a_server_prints_the_state_that_follows(tmp_path: Path) -> None:
    server = ServerId(MULLER, 0)
    async with installed(tmp_path) as consortium, asyncio.timeout(PATIENCE_S):
        async with closing(await open_store(consortium.store)) as store:
            await Standings(store).dispute(server, "it disagreed", 1)
        while f"No answer from {MULLER}" not in await consortium.run("status", expect=None):
            pass
        assert "All 2 firms answer." in await consortium.run("status", "--trust", server)


@contextlib.asynccontextmanager
async def disputed_in_an_outage(consortium: Consortium, ada: Witness) -> AsyncIterator[Transcript]:
    """Within the block the store takes no write, and every coordinator has unseated both twins."""
    folder = consortium.folder
    await seat_faulty_twin(consortium)
    (folder / "hang").touch()
    (folder / "skew").touch()  # so that the twin answers only in the outage
    [session] = await ada.begin([request(1)])
    with contextlib.closing(sqlite3.connect(folder / "store.db", timeout=PATIENCE_S)) as store:
        store.execute("BEGIN IMMEDIATE")
        (folder / "skew").unlink()
        await consortium.logged(MULLER, 'event="not in use"')
        for name in COORDINATORS:
            for number in 0, 1:
                await consortium.logged(name, f'event="server refused" server={MULLER}/{number}')
        yield session


async def test_every_coordinator_unseats_them_while_the_store_takes_no_write(tmp_path: Path) -> None:
    async with installed(tmp_path) as consortium, Witness(consortium) as ada:
        async with disputed_in_an_outage(consortium, ada) as session:
            pass
        (tmp_path / "hang").unlink()
        for name in COORDINATORS:
            await consortium.logged(name, "gave two different answers")
        await assert_paused(consortium, ada, session, refusals=1)

        await consortium.run("status", "--trust", f"{MULLER}/0", expect=None)
        await ada.finish()
        consortium.assert_right(session)


@pytest.mark.parametrize("dying", ["its finder", "all", "all, and the servers"])
async def test_a_dispute_outlives_coordinators_that_die_in_an_outage(tmp_path: Path, dying: str) -> None:
    async with installed(tmp_path) as consortium, Witness(consortium) as ada:
        async with disputed_in_an_outage(consortium, ada):
            await consortium.stop("twin")  # so that the dispute cannot arise again
            await until(lambda: len(held(consortium)) >= len(TWINS))
            seated = consortium.log(MULLER).count("event=attached")
            finders = [name for name in COORDINATORS if "servers are in dispute" in consortium.log(name)]
            dead = {"its finder": finders[:1], "all": COORDINATORS}.get(dying, (*COORDINATORS, MULLER))
            for name in dead:
                consortium.nodes[name].kill()
                await consortium.nodes.pop(name).wait()
        async with closing(await open_store(consortium.store)) as store, asyncio.timeout(PATIENCE_S):
            if MULLER in dead:
                await consortium.start(MULLER, "worker", "--config", f"{MULLER}/worker.toml")
            if dying != "its finder":
                await consortium.start_node(COORDINATORS[0])
            while (await Standings(store).read()).disputes.keys() != TWINS:
                assert consortium.log(MULLER).count("event=attached") == seated
                await asyncio.sleep(0.05)
            assert len(held(consortium)) >= len(TWINS)
            await Standings(store).settle(ServerId(MULLER, 1))
            await until(lambda: all(file.name.startswith("dispute-0-") for file in held(consortium)))
            assert held(consortium) and consortium.log(MULLER).count("event=attached") == seated


@pytest.mark.parametrize("trusted", [{ServerId(MULLER, 0)}, TWINS], ids=["one", "both"])
async def test_a_coordinator_that_saves_late_does_not_undo_the_operators_trust(
    tmp_path: Path, trusted: set[ServerId]
) -> None:
    """Its SQLite process is not frozen and may have saved either, so only "both" surely has a late save."""
    async with installed(tmp_path) as consortium, Witness(consortium) as ada:
        async with disputed_in_an_outage(consortium, ada) as session:
            await consortium.stop("twin")
            late = next(name for name in COORDINATORS if "servers are in dispute" not in consortium.log(name))
            consortium.nodes[late].send_signal(signal.SIGSTOP)
        try:
            async with closing(await open_store(consortium.store)) as store, asyncio.timeout(PATIENCE_S):
                while len((await Standings(store).read()).disputes) < 2:
                    assert all(node.returncode is None for node in consortium.nodes.values())
                    await asyncio.sleep(0.05)
                for server in trusted:
                    await consortium.run("status", "--trust", server, expect=None)
                seated = consortium.log(MULLER).count(f"event=attached to={late}")
                consortium.nodes[late].send_signal(signal.SIGCONT)
                while consortium.log(MULLER).count(f"event=attached to={late}") == seated:
                    assert (await Standings(store).read()).disputes.keys() == TWINS - trusted
                    await asyncio.sleep(0.05)
                assert (await Standings(store).read()).disputes.keys() == TWINS - trusted
        finally:
            consortium.nodes[late].send_signal(signal.SIGCONT)
        (tmp_path / "hang").unlink()
        await ada.finish()
        consortium.assert_right(session)


async def test_a_coordinator_that_cannot_read_of_a_dispute_commits_nothing_from_it(tmp_path: Path) -> None:
    owner, other = COORDINATORS
    async with installed(tmp_path) as consortium, Witness(consortium) as ada:
        (tmp_path / "sitecustomize.py").write_text(FAULTS)
        for name in other, ABEL:
            await consortium.stop(name)
        seated = consortium.log(ABEL).count("event=attached")
        await start_faulty(consortium, ABEL, 0, "hang")
        await consortium.logged(ABEL, "event=attached", seated + 1)
        (tmp_path / "hang").touch()
        [session] = await ada.begin([request(1)])
        async with closing(await open_store(consortium.store)) as store, asyncio.timeout(PATIENCE_S):
            while (await ada.session(session))["waiting_for"] != [ABEL]:
                pass
            with contextlib.ExitStack() as frozen:
                for child in psutil.Process(consortium.nodes[owner].pid).children():
                    if "read" in child.cmdline():
                        child.suspend()
                        frozen.callback(child.resume)
                await Standings(store).dispute(ServerId(MULLER, 0), "it disagreed", 1)
                await asyncio.sleep(1.5)  # Any longer will do: a reading is good for a second.
                waits = consortium.log(owner).count("commits wait")
                (tmp_path / "hang").unlink()
                while consortium.log(owner).count("commits wait") == waits:
                    assert (await ada.session(session))["count"] == 0
            await consortium.logged(owner, f'event="server refused" server={MULLER}/0')
            while (await ada.session(session))["waiting_for"] != [MULLER]:
                pass
        assert (await ada.session(session))["count"] == 0

        await consortium.run("status", "--trust", f"{MULLER}/0", expect=None)
        await ada.finish()
        consortium.assert_right(session)
