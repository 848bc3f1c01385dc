"""A real gateway and store on real sockets, with a coordinator whose every move a test scripts."""

import asyncio
import json
import ssl
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from enbanc.config import GatewayConfig
from enbanc.domain.roster import Roster
from enbanc.domain.text import TextStream
from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.node import serving
from enbanc.store import Append, Store
from enbanc.wire.channel import Channel
from enbanc.wire.feed import (
    Commits,
    Nudge,
    SavedTokens,
    ServerFigures,
    ServerNews,
    ServerStatus,
    Status,
    Survey,
    ToCoordinator,
)
from enbanc.wire.identity.certificates import Root, key_pem, new_key
from enbanc.wire.link import Offer

DEADLINE_S = 30


async def until(condition: Callable[[], Any]) -> None:
    """Wait for a condition, which may be a coroutine function."""
    async with asyncio.timeout(DEADLINE_S):
        while not (await met if asyncio.iscoroutine(met := condition()) else met):  # noqa: ASYNC110
            await asyncio.sleep(0.01)


def issue_certificate(folder: Path, days: float = 30) -> ssl.SSLContext:
    """Write a certificate for loopback from a new authority, and trust only that."""
    root, key = Root.create("test"), new_key()
    (folder / "key.pem").write_bytes(key_pem(key))
    (folder / "cert.pem").write_bytes(
        root.sign(key.public_key(), "gateway", role="gateway", days=days, hosts=["127.0.0.1"])
    )
    return ssl.create_default_context(cadata=root.pem().decode())


class Puppet:
    """Speaks the feed's protocol and writes to the store, as a coordinator does."""

    name = "puppet"

    def __init__(self, store: Store, roster: Roster, tokenizer: Tokenizer) -> None:
        self.store, self.roster, self.tokenizer = store, roster, tokenizer
        self.silent: list[str] = []
        self.heard: list[ToCoordinator] = []
        self.servers: list[ServerStatus] = []
        self._told: list[ServerStatus] = []
        self._met: set[str] = set()
        self.channels: list[Channel] = []

    async def start(self) -> None:
        puppet = self

        class Feed(Channel):
            def on_open(self) -> None:
                puppet.channels.append(self)
                puppet.report(puppet.silent)

            def on_message(self, message: ToCoordinator) -> None:
                if isinstance(message, Survey):
                    self.send(ServerFigures(puppet._told, puppet._told))
                puppet.heard.append(message)

        def feed() -> Feed:
            inbox = msgspec.msgpack.Decoder(ToCoordinator)
            return Feed(inbox, timeout_s=DEADLINE_S, max_message=1 << 20, max_queue=1 << 26)

        self.server = await asyncio.get_running_loop().create_server(feed, "127.0.0.1", 0)
        await self.store.registry.heartbeat(self.name, f"127.0.0.1:{self.server.sockets[0].getsockname()[1]}")

    def crash(self) -> None:
        self.server.close()
        while self.channels:
            self.channels.pop().close("crashed")

    def report(self, silent: list[str], **more: Any) -> None:
        self.silent = silent
        lacking = {self.roster.id: silent}
        gone, self._told = [(each.firm, each.server) for each in self._told], list(self.servers)
        self.broadcast(ServerNews(self._told, gone))
        self.broadcast(Status(self.name, 0, lacking, lacking, {}, {"tokens": 7}, **more))

    def offer(self, models: dict[str, list[str]], **traits: Any) -> None:
        """Report one connected server for each of these firms."""
        traits = {
            "vocabulary": self.roster.vocabulary,
            "context": self.roster.context,
            "probe": "p",
            **traits,
        }
        self.servers = [
            ServerStatus(
                firm, 0, "serving", "", names, 0, 0, 0, 0, offers=[Offer(name, **traits) for name in names]
            )
            for firm, names in models.items()
        ]
        self.report(self.silent)

    async def next_session(self) -> str:
        """The next session that a gateway announces."""

        def unmet() -> list[str]:
            return [
                said.session
                for said in self.heard
                if isinstance(said, Nudge) and said.session not in self._met
            ]

        await until(unmet)
        self._met.add(session := unmet()[0])
        return session

    def broadcast(self, message: msgspec.Struct) -> None:
        for channel in self.channels:
            channel.send(message)

    async def commit(
        self, session_id: str, tokens: list[int], *, announce: bool = True, server: int = 0, cached: int = 0
    ) -> SavedTokens:
        transcript = await self.store.sessions.read(session_id)
        session = transcript.session
        text = TextStream(self.tokenizer, session.prompt, session.settings)
        text.feed(transcript.tokens)
        taken, _ = text.feed(tokens)
        append = Append(
            *(session_id, session.epoch, session.count, tokens[:taken]),
            servers=bytes([server]) * (taken * len(self.roster.members)),
            dropped=0.25 * taken,
            finish_reason=text.finish_reason,
            cached_tokens=cached,
        )
        assert (await self.store.ledger.append([append])).committed
        commit = SavedTokens(session_id, session.count, tokens[:taken], text.finish_reason is not None)
        if announce:
            self.broadcast(Commits([commit]))
        return commit


@dataclass
class Sent:
    """One server-sent event. A comment has the name `:`."""

    name: str = "message"
    data: Any = None
    id: str | None = None


def joined(events: list[Sent]) -> tuple[list[int], str]:
    """The tokens and text of a whole stream, which must have no gap and no repeat."""
    *commits, done = (event for event in events if event.name in ("commit", "done"))
    for commit, following in zip(commits, [*commits[1:], done], strict=False):
        stop = commit.data["start"] + len(commit.data["tokens"])
        assert int(commit.id) == stop == following.data.get("start", done.data["count"])
    tokens = [token for commit in commits for token in commit.data["tokens"]]
    return tokens, "".join(event.data["text"] for event in [*commits, done])


class Stream:
    def __init__(self, response: aiohttp.ClientResponse) -> None:
        self.response = response

    async def next(self, *, comments: bool = False) -> Sent | None:
        async with asyncio.timeout(DEADLINE_S):
            while block := (await self.response.content.readuntil(b"\n\n")).decode():
                lines = dict(line.split(": ", 1) for line in block.removesuffix("\n\n").split("\n"))
                if "data" in lines:
                    data = lines["data"] if lines["data"] == "[DONE]" else json.loads(lines["data"])
                    return Sent(lines.get("event", "message"), data, lines.get("id"))
                if comments:
                    return Sent(":")
        return None

    async def rest(self) -> list[Sent]:
        events = []
        while event := await self.next():
            events.append(event)
        return events


@dataclass
class Client:
    http: aiohttp.ClientSession
    url: str
    key: str

    def request(self, method: str, path: str, headers: dict[str, str] | None = None, **options: Any) -> Any:
        headers = {"Authorization": f"Bearer {self.key}", **(headers or {})}
        return self.http.request(method, self.url + path, headers=headers, **options)

    async def call(self, method: str, path: str, expect: int = 200, **options: Any) -> Any:
        async with self.request(method, path, **options) as response:
            assert response.status == expect, await response.text()
            return await response.json()

    async def releasing(self, *terms: str) -> dict[str, Any]:
        """The `mask` of a release that she chooses now."""
        preview = await self.call("POST", "/v1/masks", json={"prompt": "."})
        return {"release": list(terms), "seen": preview["version"]}

    async def create(self, prompt: str = "The Licensee", **settings: Any) -> str:
        return (await self.call("POST", "/v1/sessions", 201, json={"prompt": prompt, **settings}))["id"]

    async def get(self, path: str, expect: int = 200, **query: Any) -> Any:
        return await self.call("GET", path, expect, params=query)

    @asynccontextmanager
    async def stream(self, session: str, query: str = "", **options: Any) -> AsyncIterator[Stream]:
        async with self.request("GET", f"/v1/sessions/{session}/stream{query}", **options) as response:
            assert response.status == 200, await response.text()
            yield Stream(response)

    async def metric(self, name: str) -> float:
        async with self.request("GET", "/metrics") as response:
            lines = (await response.text()).splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith((f"{name} ", f"{name}{{")))


@dataclass
class Rig:
    store: Store
    puppet: Puppet
    stack: AsyncExitStack
    http: aiohttp.ClientSession
    url: str = ""
    user: Client = field(init=False)
    admin: Client = field(init=False)
    _gateways: list[AsyncExitStack] = field(default_factory=list)

    async def widen(self, context: int) -> None:
        """Adopt the same roster with another context."""
        self.puppet.roster = msgspec.structs.replace(self.puppet.roster, context=context)
        await self.store.rosters.add(self.puppet.roster)
        self.puppet.report([])

    async def only_gateway(self, **settings: Any) -> str:
        """Stop the others first, since any gateway starts those who wait by its own settings."""
        for gateway in self._gateways:
            await gateway.aclose()
        self.url = self.user.url = self.admin.url = await self.gateway(**settings)
        return self.url

    async def gateway(self, **settings: Any) -> str:
        """Start one more gateway, and wait until it is ready."""
        config = GatewayConfig(store="given", listen="127.0.0.1:0", **settings)
        self._gateways.append(await self.stack.enter_async_context(AsyncExitStack()))
        url = await self._gateways[-1].enter_async_context(serving(config, self.store))

        async def ready() -> bool:
            async with self.http.get(f"{url}/health") as response:
                return (await response.json()).get("ready", False)

        await until(ready)
        return url

    async def client(self, name: str, url: str | None = None, *, admin: bool = False) -> Client:
        user = await self.store.accounts.add_user(name, "firm-00", admin=admin)
        return Client(self.http, url or self.url, await self.store.accounts.add_key(user.id))

    def spell(self, text: str) -> list[int]:
        """Output tokens that read as a space followed by `text`."""
        return self.puppet.tokenizer.encode(text)[1:]
