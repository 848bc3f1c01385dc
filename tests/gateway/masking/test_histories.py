"""Random histories on a real cluster, judged by the bytes that a firm's server receives.

Each round fills the gateway's places, so that all her sessions wait. She then starts, continues, hides,
releases and deletes at random, by every route, and the queue is let go.
"""

import contextlib
import random
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import cache, partial
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp
import numpy as np
import pytest

from enbanc.forest import varint
from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import Conditions, Firm
from enbanc.models.standins import standin_tokenizer
from enbanc.store import open_store
from tests.gateway.batches.desk import line
from tests.gateway.masking.test_on_the_wire import TAPPED
from tests.gateway.rig import Client, until

pytestmark = pytest.mark.heavy

OWN, NAME, COMPANY = ["elk", "kite"], "Lantern", "Lantern Holdings Ltd"
"""Detection finds only the last."""
ROUTES = "sessions", "prefills", "responses", "chat/completions", "completions", "batches"
_tokenizer = cache(standin_tokenizer)
_PLACES, _ROUNDS, _STEPS = 4, 5, 10


class Fact(NamedTuple):
    term: str
    place: str
    """A matter, or "" for none."""
    time: int
    line: frozenset[str]
    """Its place, and those of its ancestors."""


@dataclass
class Draft:
    number: int
    matter: str
    mask: Any
    names_the_company: bool
    sources: list["Draft"]
    id: str = ""
    line: frozenset[str] = frozenset()
    found: set[Fact] = field(default_factory=set)
    """Where it or an ancestor masked the company."""
    secrets: set[str] = field(default_factory=set)

    @property
    def prompt(self) -> str:
        opening = f"{self.number}. " + f"{COMPANY} takes it. " * self.names_the_company
        return opening + " ".join(f"Renew {self.phrase(term)}" for term in (*OWN, NAME, "old"))

    def phrase(self, term: str) -> str:
        return f"the {term} lease {self.number}."

    def chosen(self, kind: str) -> list[str]:
        return self.mask[kind] if isinstance(self.mask, dict) else []


@dataclass
class Model:
    """What must be hidden."""

    hides: set[Fact] = field(default_factory=set)
    found: set[Fact] = field(default_factory=set)
    releases: set[Fact] = field(default_factory=set)

    def start(self, draft: Draft, waiting: list[Draft]) -> None:
        place = draft.matter
        draft.line = frozenset({place}.union(*(each.line | {""} for each in draft.sources)))
        now = place, draft.number, draft.line
        self.hides |= {Fact(term, *now) for term in draft.chosen("hide")}
        self.releases |= {Fact(term, *now) for term in draft.chosen("release")}
        releases = [each for each in self.releases if each.place in draft.line]
        draft.found = set().union(*(each.found for each in draft.sources))
        if draft.mask and draft.names_the_company and all(each.term != NAME for each in releases):
            draft.found.add(Fact(NAME, *now))
            self.found |= {Fact(NAME, *now)} if place else set()
        hides = {each for each in self.hides if each.place in draft.line}
        for fact in hides | draft.found | {each for each in self.found if each.place == place}:
            later = (each for each in releases if each.term == fact.term and each.time > fact.time)
            if draft.mask is not False and not any(fact.term == NAME or fact.place in x.line for x in later):
                draft.secrets.add(fact.term)
        for earlier in waiting:
            earlier.secrets.update(draft.chosen("hide") if place in earlier.line else ())

    def keep_only(self, places: set[str]) -> None:
        """Detected names go with a matter's last draft. No Hide does."""
        self.found = {each for each in self.found if each.place in places}


class Lawyer:
    def __init__(self, user: Client, seed: int) -> None:
        self.user, self.waiting = user, list[Draft]()
        self._draw, self._model, self._number = random.Random(seed), Model(), 100 * (seed + 1)
        self._listed = list[Draft]()

    async def step(self, streams: contextlib.AsyncExitStack) -> None:
        draw = self._draw
        if self._listed and draw.random() < 0.3:
            gone = self._listed.pop(draw.randrange(len(self._listed)))
            await self.user.call("DELETE", f"/v1/sessions/{gone.id}")
            self._model.keep_only(set[str]().union(*(each.line for each in self._listed)))
        batches = sum(len(each.id) == 40 for each in self.waiting)  # Only four of hers run at once.
        route = draw.choice(ROUTES[: -1 if batches == 3 else None])
        most = {"sessions": 2, "prefills": 1, "responses": 2, "chat/completions": 2}.get(route, 0)
        sources = draw.sample(self._listed[-6:], min(len(self._listed), draw.randint(0, most)))
        chosen = await self.user.releasing(*draw.choice([[], [], [], OWN[:1], OWN[1:], [NAME, COMPANY]]))
        chosen["hide"] = [] if chosen["release"] else [draw.choice(OWN)]
        self._number += 1
        matter = draw.choice(["", *(f"Matter {self._number // 8 - back}" for back in range(3))])
        mask = draw.choice([None, None, False, True, chosen, chosen])
        draft = Draft(self._number, matter, mask, draw.random() < 0.3, sources)
        draft.id = await self._start(route, draft, streams)
        self._model.start(draft, self.waiting)
        self.waiting.append(draft)
        if route != "prefills":
            self._listed.append(draft)

    async def has_ended(self, draft: Draft) -> bool:
        async with self.user.request("GET", f"/v1/sessions/{draft.id}") as answer:
            return answer.status == 404 or bool((await answer.json())["finish_reason"])

    async def _start(self, route: str, draft: Draft, streams: contextlib.AsyncExitStack) -> str:
        user, ids = self.user, [each.id for each in draft.sources]
        body = {"matter": draft.matter, "mask": draft.mask, "max_tokens": 1}
        if route in ("sessions", "prefills"):
            body |= {"prompt": draft.prompt, **dict(zip(("parent", "mask_like"), ids, strict=False))}
            return (await user.call("POST", f"/v1/{route}", 201, json=body))["id"]
        if route == "batches":
            await self._submit(draft, body)
        else:
            said = [{"role": "assistant", "content": "So.", "id": each} for each in ids]
            said.insert(0, {"role": "user", "content": draft.prompt})
            text = {"completions": {"prompt": [draft.prompt]}, "responses": {"input": said}}
            body |= {"model": "enbanc", "stream": True, **text.get(route, {"messages": said})}
            answer = await streams.enter_async_context(user.request("POST", f"/v1/{route}", json=body))
            assert answer.status == 200, await answer.text()

        async def newest() -> list[str]:
            listed = (await user.get("/v1/sessions", limit=1))["data"]
            return [each["id"] for each in listed if each["preview"].startswith(f"{draft.number}. ")]

        await until(newest)
        return (await newest())[0]

    async def _submit(self, draft: Draft, body: dict[str, Any]) -> None:
        """Its Hide comes in an earlier line that fails."""
        lines = line("only", prompt=draft.prompt, **body)
        if draft.chosen("hide"):
            lines = line("bad", temperature=9, **body) + line(
                "next", prompt=draft.prompt, **body | {"mask": True}
            )
        form = aiohttp.FormData({"purpose": "batch"})
        form.add_field("file", lines, filename="in.jsonl")
        file = await self.user.call("POST", "/v1/files", data=form)
        order = {"input_file_id": file["id"], "endpoint": "/v1/completions", "completion_window": "24h"}
        await self.user.call("POST", "/v1/batches", json=order)


@pytest.fixture(scope="module")
def tapped(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Cluster, Path]]:
    """A cluster, and the file of all that a second server of its first firm receives."""
    folder = tmp_path_factory.mktemp("histories")
    (folder / "gateway.toml").write_text(f"max_sessions = {_PLACES}\nspeed_floor = 0\n")
    with (
        Cluster(folder, Conditions((Firm(pass_ms=60),) * 2), ["--drafter", "none"]) as cluster,
        pytest.MonkeyPatch.context() as patch,
    ):
        patch.setenv("TAP", str(folder / "tap"))
        flags = "--config", str(folder / "config/firm-00-0.toml"), "--server", "1"
        with subprocess.Popen([sys.executable, "-c", TAPPED, "worker", *flags]) as twin:
            try:
                yield cluster, folder / "tap"
            finally:
                twin.terminate()


def is_in(tap: Path, words: str) -> bool:
    return varint.pack(np.array(_tokenizer().encode(words)[1:])) in tap.read_bytes()


async def play(lawyer: Lawyer, other: Client, received: Callable[[str], bool]) -> list[Draft]:
    """One round. Returns its drafts, once they have ended."""
    blocking = [await other.create(max_tokens=3000, ignore_eos=True) for _ in range(_PLACES)]

    async def are_all_running() -> bool:
        return all([(await other.get(f"/v1/sessions/{each}"))["tokens"] for each in blocking])

    await until(are_all_running)
    async with contextlib.AsyncExitStack() as streams:
        for _ in range(_STEPS):
            await lawyer.step(streams)
        assert not any(received(each.phrase("old")) for each in lawyer.waiting), "they were meant to wait"
        for session in blocking:
            await other.call("POST", f"/v1/sessions/{session}/cancel")
        for draft in lawyer.waiting:
            await until(lambda draft=draft: lawyer.has_ended(draft))
    drafts, lawyer.waiting = lawyer.waiting, []
    return drafts


async def test_no_history_gets_a_hidden_term_to_a_firm(tapped: tuple[Cluster, Path]) -> None:
    (cluster, tap), drafts = tapped, list[Draft]()
    received = partial(is_in, tap)

    async def both_serve() -> bool:
        servers = (await admin.get("/v1/admin/status"))["firms"][0]["servers"]
        return [each["state"] for each in servers] == ["serving"] * 2

    async def enrolled() -> Client:
        issued = await admin.call("POST", "/v1/admin/users", 201, json={"name": "Ada", "firm": "firm-00"})
        return Client(http, cluster.url, issued["key"])

    async def can_mask() -> bool:
        async with lawyer.user.request("POST", "/v1/masks", json={"prompt": "."}) as answer:
            return answer.ok

    async with aiohttp.ClientSession() as http:
        admin = Client(http, cluster.url, cluster.manifest.admin_key)
        await until(both_serve)
        for seed in range(3):
            lawyer = Lawyer(await enrolled(), seed)
            await until(can_mask)
            for _ in range(_ROUNDS):
                drafts += await play(lawyer, await enrolled(), received)
    assert [each.phrase(x) for each in drafts for x in sorted(each.secrets) if received(each.phrase(x))] == []
    arrived = [each for each in drafts if received(each.phrase("old"))]
    for term in (*OWN, NAME):
        assert sum(term in each.secrets for each in arrived) >= 10, "too little was checked"
        assert any(received(each.phrase(term)) for each in arrived), "the tap would not have shown it"


async def test_a_coordinator_that_wakes_sends_no_withdrawn_prompt(tapped: tuple[Cluster, Path]) -> None:
    """The session fails as it does after a Hide at another gateway, whose word of that comes late."""
    (cluster, tap), prompts = tapped, []
    async with (
        aiohttp.ClientSession() as http,
        await open_store(next(cluster.directory.rglob("*.db"))) as store,
    ):
        user = Client(http, cluster.url, cluster.manifest.user_key)

        async def arrives(words: str) -> None:
            session = await user.create(words, max_tokens=3000, ignore_eos=True)
            await until(lambda: is_in(tap, words))
            await user.call("POST", f"/v1/sessions/{session}/cancel")

        for number in range(8):
            await arrives(f"{number} came before the pause")
            prompts.append(f"{number} was withdrawn in the pause")
            cluster.signal("coordinator-0", signal.SIGSTOP)
            try:
                await store.unstarted.fail([await user.create(prompts[-1])], "withdrawn")
            finally:
                cluster.signal("coordinator-0", signal.SIGCONT)
        await arrives("This came after the pauses")
    assert [each for each in prompts if is_in(tap, each)] == []
