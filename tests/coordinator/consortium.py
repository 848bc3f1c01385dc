"""An installation made by hand, with only the commands that the manual gives operators and firms."""

import asyncio
import contextlib
import os
import re
import sys
from collections.abc import AsyncIterator
from pathlib import Path
from types import SimpleNamespace
from typing import Literal

from enbanc import reference
from enbanc.domain.roster import Member, Roster
from enbanc.domain.settings import Settings
from enbanc.lab.ports import Ports
from enbanc.models.firms import load_model
from enbanc.models.standins import build_standins, standin_tokenizer
from tests.promises.witness import PATIENCE_S, Transcript, Witness

COORDINATORS = ("east", "west")
FIRMS = ("Abel & Co", "Müller")


class Relay:
    """A firm's path to one coordinator. A cut direction holds its bytes, as a partition would."""

    def __init__(self, target: int) -> None:
        self.open: dict[Literal["up", "down"], asyncio.Event] = {
            "up": asyncio.Event(),
            "down": asyncio.Event(),
        }
        self.heal()
        self._target = target

    def heal(self) -> None:
        for event in self.open.values():
            event.set()

    async def carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self._target)
            await asyncio.gather(self._pump(reader, far_writer, "up"), self._pump(far_reader, writer, "down"))

    async def _pump(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, way: str) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                await self.open[way].wait()
                writer.write(await self.pass_on(data))

    async def pass_on(self, data: bytes) -> bytes:
        return data


class Consortium:
    def __init__(self, folder: Path, ports: Ports) -> None:
        self.folder = folder
        self.standins = build_standins(3)
        self.ports = {name: ports.reserve() for name in (*COORDINATORS, "gateway")}
        self.relays = {name: Relay(self.ports[name]) for name in COORDINATORS}
        self.url = f"http://127.0.0.1:{self.ports['gateway']}"
        self.store = f"sqlite://{folder / 'store.db'}"
        self.manifest = SimpleNamespace(user_key="")
        self.nodes: dict[str, asyncio.subprocess.Process] = {}
        self._env = {"ENBANC_CA": str(folder / "ca"), "ENBANC_STORE": self.store, "ENBANC_URL": self.url}

    async def run(self, *arguments: object, expect: int | None = 0) -> str:
        process = await self._spawn(arguments, asyncio.subprocess.PIPE)
        output = (await process.communicate())[0].decode()
        assert expect in (None, process.returncode), output
        return output

    async def start(self, name: str, *arguments: object, **env: str) -> None:
        with (self.folder / f"{name}.log").open("ab") as log:
            self.nodes[name] = await self._spawn(arguments, log.fileno(), **env)

    async def start_node(self, name: str) -> None:
        role = "gateway" if name == "gateway" else "coordinator"
        flags = ["--store", self.store, "--identity", name, "--listen", f"127.0.0.1:{self.ports[name]}"]
        await self.start(name, role, *flags, *["--drafter", self.standins.drafter] * (role != "gateway"))

    async def stop(self, name: str) -> None:
        self.nodes[name].terminate()
        assert await self.nodes.pop(name).wait() == 0

    async def kill(self) -> None:
        for node in self.nodes.values():
            if node.returncode is None:
                node.kill()
            await node.wait()

    async def restart_worker(self, firm: str, *flags: object) -> None:
        await self.stop(firm)
        before = self.log(firm).count("event=attached")
        await self.start(firm, "worker", "--config", f"{firm}/worker.toml", *flags)
        await self.logged(firm, "event=attached", before + len(COORDINATORS))

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text(encoding="utf-8")

    async def logged(self, name: str, words: str, times: int = 1) -> None:
        async with asyncio.timeout(PATIENCE_S):
            while self.log(name).count(words) < times:
                assert self.nodes[name].returncode is None, self.log(name)
                await asyncio.sleep(0.05)

    def assert_right(self, transcript: Transcript, models: tuple[int, ...] = (0, 1)) -> None:
        loaded, tokenizer = [load_model(self.standins.firms[index]) for index in models], standin_tokenizer()
        members = tuple(Member(firm, 1, model.fingerprint) for firm, model in zip(FIRMS, loaded, strict=True))
        roster, body = Roster(members, tokenizer.vocabulary, loaded[0].context), dict(transcript.body)
        prompt = tokenizer.encode(body.pop("prompt"))
        expected = reference.generate(loaded, roster, tokenizer, prompt, Settings(**body))
        assert transcript.tokens == expected.tokens[: len(transcript.tokens)] != []

    async def install(self, relayed: list[int]) -> None:
        await self.run("ca", "init")
        self._env["ENBANC_KEY"] = re.findall(r"^enb-\S+", await self.run("users", "admin"), re.MULTILINE)[0]
        for name in (*COORDINATORS, "gateway"):
            role = "gateway" if name == "gateway" else "coordinator"
            await self.run("ca", "issue", role, name, "--out", name)
            await self.start_node(name)
        for name in COORDINATORS:
            await self.logged(name, "event=listening")
        direct = [self.ports[name] for name in COORDINATORS]
        for firm, model, ports in zip(FIRMS, self.standins.firms, (direct, relayed), strict=False):
            targets = [f"--coordinator=127.0.0.1:{port}" for port in ports]
            await self.run("ca", "invite", firm, *targets, "--out", f"{firm}.kit")
            await self.start(firm, "worker", "join", f"{firm}.kit", "--model", model, "--dir", firm)
        await self.run("rosters", "tokenizer", self.standins.tokenizer)
        for name in COORDINATORS:
            await self.logged(name, "server joined", len(FIRMS))
        await self.run("rosters", "add", *FIRMS)
        for firm in FIRMS:
            await self.logged(firm, "event=attached", len(COORDINATORS))
        self.manifest.user_key = self._env["ENBANC_KEY"]
        async with Witness(self) as admin:
            _, user = await admin.call("POST", "/v1/admin/users", json={"name": "ada", "firm": FIRMS[0]})
        self.manifest.user_key = user["key"]

    async def _spawn(
        self, arguments: tuple[object, ...], output: int, **env: str
    ) -> asyncio.subprocess.Process:
        command = [sys.executable, "-m", "enbanc", *map(str, arguments)]
        return await asyncio.create_subprocess_exec(
            *command,
            stdout=output,
            stderr=asyncio.subprocess.STDOUT,
            cwd=self.folder,
            env=os.environ | self._env | env,
        )


@contextlib.asynccontextmanager
async def installed(folder: Path) -> AsyncIterator[Consortium]:
    async with contextlib.AsyncExitStack() as stack:
        consortium = Consortium(folder, stack.enter_context(contextlib.closing(Ports())))
        relayed = []
        for relay in consortium.relays.values():
            server = await asyncio.start_server(relay.carry, "127.0.0.1", 0)
            stack.callback(server.close)
            relayed.append(server.sockets[0].getsockname()[1])
        try:
            await consortium.install(relayed)
            yield consortium
        finally:
            await consortium.kill()
