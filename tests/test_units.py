"""An installation as the manual makes it: an ordinary user, who may write only where the units allow."""

import asyncio
import configparser
import contextlib
import os
import pwd
import shlex
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import aiohttp
import pytest

from enbanc.lab.ports import Ports
from enbanc.models.standins import standin_tokenizer
from enbanc.store.postgres.servers import postgres_address
from enbanc.wire.identity.credentials import Role
from tests.gateway.conftest import rig_on
from tests.gateway.test_lost_rows import write
from tests.replica.test_offsite import shipped
from tests.replica.trio import Trio

pytestmark = [pytest.mark.heavy, pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to change user")]

ROOT = Path(__file__).parents[1]
USER = pwd.getpwnam("nobody")
_MACHINES_OWN = "XDG_", "HF_HOME", "HF_HUB_CACHE", "ENBANC_", "TMPDIR"


class Machine:
    """A folder that stands for `/`."""

    def __init__(self, root: Path) -> None:
        self.root = root

    def give(self, *paths: Path) -> None:
        subprocess.run(["chown", "-R", f"{USER.pw_uid}:{USER.pw_gid}", *paths], check=True)

    def as_root(self, *steps: list[str | Path]) -> list[str]:
        """A prefix under which anybody can read this Python and checkout, as in /opt, and nothing beside."""
        opening, installed = [], {Path(sys.base_prefix).resolve(), Path(sys.prefix).resolve(), ROOT}
        closed = {each for path in installed for each in path.parents if not each.stat().st_mode & 1}
        for number, folder in enumerate(sorted(closed)):
            (aside := self.root / "aside" / str(number)).mkdir(parents=True, exist_ok=True)
            opening += [["mount", "--rbind", folder, aside], ["mount", "-t", "tmpfs", "none", folder]]
            for path in sorted(each for each in installed if folder in each.parents):
                opening += [
                    ["mkdir", "-p", path],
                    ["mount", "--bind", aside / path.relative_to(folder), path],
                ]
        script = "".join(f"{shlex.join(map(str, step))} && " for step in [*opening, *steps])
        return ["unshare", "--mount", "sh", "-c", f'{script}exec "$@"', "sh"]

    def as_unit(self, file: str, instance: str, *also_writable: Path) -> list[str]:
        unit = configparser.ConfigParser(interpolation=None)
        unit.read_string((ROOT / "deploy/systemd" / file).read_text().replace("%i", instance))
        service = unit["Service"]
        assert (service["ProtectSystem"], service["NoNewPrivileges"]) == ("strict", "yes")
        parents = {"StateDirectory": "var/lib", "CacheDirectory": "var/cache"}
        own = [self.root / parent / service[key] for key, parent in parents.items() if key in service]
        for folder in (writable := [*own, *also_writable]):
            folder.mkdir(parents=True, exist_ok=True)
        self.give(*writable)
        variables = [f"HOME={self.root}/var/lib/enbanc"]
        variables += service.get("Environment", "").replace("=/", f"={self.root}/").split()
        return [
            *self.as_root(
                *(["mount", "--bind", folder, folder] for folder in writable),
                ["mount", "--rbind", self.root, self.root],
                ["mount", "-o", "remount,bind,ro", self.root],
                ["umask", service["UMask"]],
            ),
            *("setpriv", f"--reuid={USER.pw_uid}", f"--regid={USER.pw_gid}", "--clear-groups", "--nnp"),
            *("env", "--chdir=/", *(f"-u{name}" for name in os.environ if name.startswith(_MACHINES_OWN))),
            *variables,
        ]


class DeployedTrio(Trio):
    def start(self, *indexes: int) -> None:
        machine = Machine(self.root)
        machine.give(self.root / "identities")
        prefix = machine.as_unit("enbanc-store.service", "", self.root / "offsite")
        for index in indexes or self.members:
            command = sys.executable, "-m", "enbanc", "store", "node", "--config", self.root / f"{index}.toml"
            self._processes[index] = subprocess.Popen([*prefix, *command])

    def folder(self, index: int) -> Path:
        return self.root / "var/lib/enbanc/store" / str(index)


@pytest.fixture
def machine() -> Iterator[Machine]:
    """pytest's own folders are closed to other users."""
    with tempfile.TemporaryDirectory(dir="/tmp") as root:
        os.chmod(root, 0o755)
        yield Machine(Path(root))


@contextlib.contextmanager
def running(*command: str | Path) -> Iterator[None]:
    with subprocess.Popen(command) as process:
        try:
            yield
        finally:
            process.terminate()


async def enbanc(prefix: list[str], *arguments: str | Path) -> str:
    line = *prefix, sys.executable, "-m", "enbanc", *arguments
    done = await asyncio.to_thread(subprocess.run, line, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


async def test_an_ordinary_user_masks_backs_up_repairs_and_restores(machine: Machine) -> None:
    root, work = machine.root, machine.root / "backups"
    with contextlib.closing(Ports()) as ports, DeployedTrio(root, offsite=str(root / "offsite")) as trio:
        machine.give(identity := trio.issue(Role.GATEWAY, "gateway-0"))
        store, listen = postgres_address(trio.nodes, identity), f"127.0.0.1:{ports.reserve()}"
        gateway = sys.executable, "-m", "enbanc", "gateway", "--store", store, "--listen", listen
        unit = machine.as_unit("enbanc@.service", "gateway")
        operator = machine.as_unit("enbanc@.service", "gateway", work)
        await trio.archived()
        async with rig_on(trio.address, standin_tokenizer()) as rig:
            with running(*unit, *gateway, "--identity", identity):
                body, key = {"prompt": "Quillon Widgets Ltd shall pay"}, f"Bearer {rig.user.key}"
                async with asyncio.timeout(300):
                    while True:
                        with contextlib.suppress(aiohttp.ClientConnectionError):
                            url = f"http://{listen}/v1/masks"
                            answer = await rig.http.post(url, json=body, headers={"Authorization": key})
                            if (said := await answer.text()) and answer.status != 503:
                                break
                        await asyncio.sleep(0.5)
                assert '"[Party 1] shall pay"' in said

            await write(rig, session := await rig.user.create(max_tokens=900), "rent")
            await rig.user.call("POST", f"/v1/sessions/{session}/cancel")
            text = (await rig.user.get(f"/v1/sessions/{session}"))["text"]
            await enbanc(operator, "store", "backup", "--store", store, work / "backup")
            await rig.store.database.write("DELETE FROM pages")
            assert "The store is whole" in await enbanc(operator, "store", "repair", "--store", store)
            assert (await rig.user.get(f"/v1/sessions/{session}"))["text"] == text
        await shipped(trio.address)
        trio.kill()

        offsite = root / "offsite", "--key", root / "identities/store-0"
        restores = [
            (operator, offsite),
            (operator, [trio.folder(1)]),
            (operator, [work / "backup", "--revive-deleted"]),
            (machine.as_root(), offsite),
        ]
        for number, (user, source) in enumerate(restores):
            said = await enbanc(user, "store", "restore", *source, "--store", work / f"{number}.db")
            assert "Restored 1 sessions" in said
        shutil.rmtree(root / "var")
