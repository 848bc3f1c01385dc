"""An operator and firms, each machine in a network namespace, with real DNS, fronts, proxy and balancer.

It is for a process that has called `network.isolate`. Any node can be of the last release or of this one.
"""

import asyncio
import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import msgspec

from enbanc import reference
from enbanc.domain.roster import Member, Roster
from enbanc.domain.settings import Settings
from enbanc.lab.chaos import network
from enbanc.models.firms import load_model
from enbanc.models.standins import build_standins, standin_tokenizer
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.credentials import Role
from tests.promises.witness import Json, Witness, until

FRONT = "link.example.org:443"
BALANCER = "balancer.example.org:443"
PROXY = "http://clerk:sesame@proxy.example.org:3128"
STREAM_MODULE = Path("/usr/lib/nginx/modules/ngx_stream_module.so")
_DNS = "10.0.0.2"
_OPERATOR = "abcd"


class Installation:
    """The operator has the machines a to d, with fronts on the first two. The gateway is on our own."""

    url = "http://127.0.0.1:8400"

    def __init__(self, folder: Path, firms: int, stack: contextlib.ExitStack) -> None:
        self.folder, self._stack = folder, stack
        self.firms = [f"firm-{number}" for number in range(firms)]
        self.manifest = SimpleNamespace(user_key="")
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.network = stack.enter_context(contextlib.closing(network.Network()))
        self.machines = {name: self.network.add() for name in (*_OPERATOR, "proxy", "balancer", *self.firms)}
        self._standins, self._authority = build_standins(6), Authority.create(folder / "ca")
        self._store = f"sqlite://{folder / 'store.db'}"
        self._env = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        self._env |= {"ENBANC_STORE": self._store, "ENBANC_URL": self.url}
        stack.callback(self._kill_all)
        self._start_dns()
        front = (Path(__file__).parents[2] / "deploy/front.conf").read_text(encoding="utf-8")
        for machine in "ab":
            self._start_nginx(f"front-{machine}", machine, front.replace("127.0.0.53", _DNS))
        plain = f"listen 443; resolver {_DNS} valid=1s; set $any all.example.org; proxy_pass $any:8401;"
        self._start_nginx("balancer", "balancer", f"stream {{ server {{ {plain} }} }}")
        (folder / "proxy.conf").write_text("Port 3128\nConnectPort 443\nBasicAuth clerk sesame\n")
        self._spawn("proxy", "proxy", "tinyproxy", "-d", "-c", "proxy.conf")

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text(encoding="utf-8")

    async def logged(self, name: str, words: str) -> None:
        await until(lambda: words in self.log(name) or self.nodes[name].poll() is not None)
        assert words in self.log(name), self.log(name)

    async def run(self, *arguments: object, on: str = "", release: dict[str, str], expect: int = 0) -> str:
        self._enbanc("command", on, release, *arguments)
        await asyncio.to_thread(self.nodes["command"].wait)
        assert self.nodes["command"].returncode == expect, self.log("command")
        return self.log("command")

    def start_operator(self, name: str, release: dict[str, str]) -> None:
        """The gateway, or the coordinator on the machine of that name."""
        role = Role.GATEWAY if name == "gateway" else Role.COORDINATOR
        identity = self._authority.ensure(role, name, self.folder / name)
        flags = ["--store", self._store, "--identity", identity]
        if role == Role.COORDINATOR:
            flags += ["--listen", "0.0.0.0:8401", "--feed", "0.0.0.0:8402"]
            flags += ["--advertise", f"{name}.example.org", "--drafter", self._standins.drafter]
        self._enbanc(name, name if role == Role.COORDINATOR else "", release, role, *flags)

    async def join(self, firm: str, listed: list[str], release: dict[str, str], *flags: str) -> None:
        (self.folder / f"{firm}.kit").write_bytes(msgspec.json.encode(self._authority.invite(firm, listed)))
        model = self._standins.firms[self.firms.index(firm)]
        joining = "worker", "join", f"{firm}.kit", "--model", model, "--dir", firm, "--no-start", *flags
        self._enbanc(firm, firm, release, *joining)
        assert await asyncio.to_thread(self.nodes[firm].wait) == 0, self.log(firm)
        self.start_worker(firm, release)

    def start_worker(self, firm: str, release: dict[str, str], *flags: str) -> None:
        self._enbanc(
            firm, firm, release, "worker", "--config", f"{firm}/worker.toml", "--pass-ms", 40, *flags
        )

    async def start_successor(self, firm: str, release: dict[str, str], *flags: str) -> None:
        """Beside the running server, which is known from now on as `old FIRM`."""
        self.nodes[f"old {firm}"] = self.nodes[firm]
        self.start_worker(firm, release, *flags)
        await self.logged(firm, "waiting for the operator to upgrade")

    async def stop(self, *names: str) -> None:
        for name in names:
            self.nodes[name].terminate()
        for name in names:
            await asyncio.to_thread(self.nodes[name].wait)

    def wall_in(self, firm: str) -> None:
        """From now on no packet passes between the firm and any of the operator's machines."""
        operator = [self.machines[name][0] for name in _OPERATOR]
        self._stack.enter_context(self.network.parted(self.machines[firm][0], operator))

    async def compile(self, release: dict[str, str]) -> None:
        await self.run("compile", self._standins.drafter, self._standins.firms[0], release=release)

    async def open(self, release: dict[str, str]) -> None:
        """Start the gateway and the coordinators a and b."""
        printed = await self.run("users", "admin", release=release)
        self._env["ENBANC_KEY"] = re.findall(r"^enb-\S+", printed, re.MULTILINE)[0]
        for name in "a", "b", "gateway":
            self.start_operator(name, release)
        for name in "ab":
            await self.logged(name, "event=listening")

    async def seat(self, release: dict[str, str]) -> None:
        """Make a roster of all the firms, and a user."""
        await self.run("rosters", "tokenizer", self._standins.tokenizer, release=release)
        await until(lambda: all(self.log(name).count("server joined") >= len(self.firms) for name in "ab"))
        await self.run("rosters", "add", *self.firms, release=release)
        for firm in self.firms:
            await self.attached(firm, "ab")
        user = await self.ask("POST", "/v1/admin/users", json={"name": "ada", "firm": self.firms[0]})
        self.manifest.user_key = user["key"]

    async def attached(self, firm: str, coordinators: str) -> None:
        for name in coordinators:
            await self.logged(firm, f"event=attached to={name} ")

    async def ask(self, method: str, path: str, **options: object) -> Json:
        """As the admin."""
        admin = SimpleNamespace(url=self.url, manifest=SimpleNamespace(user_key=self._env["ENBANC_KEY"]))
        async with Witness(admin) as witness:
            return (await witness.call(method, path, **options))[1]

    def reference(self, body: Json) -> list[int]:
        models = [load_model(folder) for folder in self._standins.firms[: len(self.firms)]]
        members = (Member(firm, 1, model.fingerprint) for firm, model in zip(self.firms, models, strict=True))
        tokenizer, settings = standin_tokenizer(), {key: body[key] for key in body.keys() - {"prompt"}}
        roster = Roster(tuple(members), tokenizer.vocabulary, models[0].context)
        prompt = tokenizer.encode(body["prompt"])
        return reference.generate(models, roster, tokenizer, prompt, Settings(**settings)).tokens

    def _start_dns(self) -> None:
        names = {name: [name] for name in self.machines} | {"all": list(_OPERATOR)}
        names |= {f"{label}link": ["a", "b"] for label in ("", *(f"{name}." for name in _OPERATOR))}
        names |= {f"{name}.coordinators": [name] for name in _OPERATOR}
        records = [(name, self.machines[each][0]) for name, machines in names.items() for each in machines]
        flags = [f"--host-record={name}.example.org,{ip}" for name, ip in records]
        self._spawn("dns", "", "dnsmasq", "--no-daemon", "-C", "/dev/null", "-R", "-h", "--local=/#/", *flags)
        (self.folder / "resolv.conf").write_text(f"nameserver {_DNS}\n")
        network.run("mount", "--bind", self.folder / "resolv.conf", "/etc/resolv.conf")

    def _start_nginx(self, name: str, machine: str, stream: str) -> None:
        head = f"load_module {STREAM_MODULE}; daemon off; master_process off; pid {name}.pid; events {{}}\n"
        (self.folder / f"{name}.conf").write_text(head + stream)
        self._spawn(name, machine, "nginx", "-e", "stderr", "-p", self.folder, "-c", f"{name}.conf")

    def _enbanc(self, name: str, machine: str, release: dict[str, str], *arguments: object) -> None:
        self._spawn(name, machine, sys.executable, "-m", "enbanc", *arguments, **release)

    def _spawn(self, name: str, machine: str, *command: object, **env: str) -> None:
        """A node's log begins anew with each start, and the old one is kept beside it."""
        if (file := self.folder / f"{name}.log").exists():
            file.rename(file.with_suffix(f".{self.nodes[name].pid}.log"))
        words = [*(self.machines[machine][1] if machine else ()), *map(str, command)]
        with file.open("wb") as log:
            self.nodes[name] = subprocess.Popen(
                words, stdout=log, stderr=log, cwd=self.folder, env=self._env | env
            )

    def _kill_all(self) -> None:
        for node in self.nodes.values():
            node.send_signal(signal.SIGKILL)
            node.wait()
