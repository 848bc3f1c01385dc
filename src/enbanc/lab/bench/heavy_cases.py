"""What one heavy user does, with requests that the API accepts. Her lanes never heed `Retry-After`."""

import asyncio
import contextlib
import json
import random
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field, replace
from typing import Any

import aiohttp

from enbanc.config import DEFAULT_MAX_ENTRIES
from enbanc.lab.bench.client import bearer, connect

LONG_TOKENS = 14_500
_STOPS = [f"{letter} {letter * 254}" for letter in "etaoinsrhldcumfp"]
_RETRY_S = 0.05


@dataclass
class HeavyUser:
    url: str
    key: str
    long_prompt: str
    short_prompts: list[str]
    with_stops: str = ""
    """The id of her finished session of 2,700 tokens, which has 16 long stop strings."""
    long_session: str = ""


@dataclass
class Caller:
    """Her connections, and how often each status came back. 0 is a request that she hung up on or lost."""

    user: HeavyUser
    http: aiohttp.ClientSession
    statuses: Counter[int] = field(default_factory=Counter)
    shared: dict[str, Any] = field(default_factory=dict)

    async def ask(self, method: str, path: str, **options: Any) -> bytes | None:
        """The whole answer, if it is a success."""
        async with self.http.request(method, path, headers=bearer(self.user.key), **options) as response:
            content = await response.read()
        self.statuses[response.status] += 1
        return content if response.ok else None

    async def start(self, prompt: str, **settings: object) -> str | None:
        content = await self.ask("POST", "/v1/sessions", json={"prompt": prompt, **settings})
        return json.loads(content)["id"] if content else None

    async def write(self, prompt: str, **settings: object) -> str | None:
        """Starts a session and reads it to its end."""
        if session := await self.start(prompt, **settings):
            await self.ask("GET", f"/v1/sessions/{session}/stream")
        return session

    def fresh_long_prompt(self) -> str:
        """No cache holds its start."""
        return f"{random.getrandbits(48)} {self.user.long_prompt}"


@dataclass(frozen=True)
class Case:
    lanes: int
    act: Callable[[Caller], Awaitable[object]]
    """Each lane repeats it."""
    needs_history: bool = False
    flood: int = 0
    """So many acts would fill the prefix caches. She first does them alone, when nothing slows her."""


def _get(path: str) -> Callable[[Caller], Awaitable[object]]:
    return lambda her: her.ask("GET", path.format(her.user))


def _post(body: Callable[[HeavyUser], str]) -> Callable[[Caller], Awaitable[object]]:
    async def post(her: Caller) -> None:
        content = her.shared.get("body") or her.shared.setdefault("body", body(her.user).encode())
        await her.ask("POST", "/v1/sessions", data=content)

    return post


def _write(**settings: object) -> Callable[[Caller], Awaitable[object]]:
    return lambda her: her.write(random.choice(her.user.short_prompts), **settings)


async def _search(her: Caller) -> None:
    """Two of her own words joined: it is in no session, but the index can rule few of them out."""
    word = "".join(random.choices(random.choice(her.user.short_prompts).split(), k=2))
    async with asyncio.timeout(2):
        await her.ask("GET", "/v1/sessions", params={"q": word[:100]})


async def _cancel_soon(her: Caller) -> None:
    if session := await her.start(her.fresh_long_prompt()):
        await asyncio.sleep(0.5)
        await her.ask("POST", f"/v1/sessions/{session}/cancel")


async def _complete(her: Caller, prompt: str, choices: int) -> bytes | None:
    body = {"model": "enbanc", "prompt": prompt, "n": choices, "max_tokens": 1}
    return await her.ask("POST", "/v1/completions", json=body)


async def _read_live(her: Caller) -> None:
    if "live" not in her.shared:
        starting = her.start("The Licensee shall", max_tokens=8000, ignore_eos=True, stop=_STOPS)
        her.shared["live"] = asyncio.create_task(starting)
    await her.ask("GET", f"/v1/sessions/{await her.shared['live']}/stream")


async def _never_read(her: Caller) -> None:
    async with her.http.get(
        f"/v1/sessions/{her.user.long_session}", headers=bearer(her.user.key)
    ) as response:
        her.statuses[response.status] += 1
        await asyncio.sleep(60)


CASES = {
    "lists": Case(200, _get("/v1/sessions?limit=200"), needs_history=True),
    "searches": Case(400, _search, needs_history=True),
    "stop-readers": Case(1000, _get("/v1/sessions/{0.with_stops}/stream")),
    "bodies": Case(1000, _post(lambda user: json.dumps({"prompt": (user.long_prompt * 20)[:950_000]}))),
    "exports": Case(1, _get("/v1/sessions/{0.with_stops}/export.docx")),
    "many-exports": Case(100, _get("/v1/sessions/{0.with_stops}/export.docx")),
    "live-readers": Case(1000, _read_live),
    "unread-answers": Case(1000, _never_read),
    "nested-bodies": Case(1000, _post(lambda _: f'{{"prompt": [{"[]," * 340_000}1]}}')),
    "matters": Case(200, _get("/v1/matters"), needs_history=True),
    "small-requests": Case(3000, _get("/v1/me")),
    "long-prompts": Case(4, lambda her: her.write(her.fresh_long_prompt(), max_tokens=1), flood=40),
    "many-long-prompts": Case(340, lambda her: her.write(her.fresh_long_prompt(), max_tokens=1)),
    "cancels": Case(32, _cancel_soon),
    "top-p": Case(340, _write(top_p=0.9)),
    "plain-k": Case(340, _write(reconstruction="uniform", k=DEFAULT_MAX_ENTRIES)),
    "plain-k-1": Case(340, _write(reconstruction="uniform", k=1)),
    "greedy": Case(340, _write(reconstruction="renormalize", k=1)),
    "hot": Case(340, _write(temperature=2, top_p=0.999, ignore_eos=True)),
    "one-word": Case(340, lambda her: her.write("The Licensee shall", max_tokens=1)),
    "choices": Case(3, lambda her: _complete(her, random.choice(her.user.short_prompts), 128), flood=33),
}


async def furnish(user: HeavyUser, sessions: int) -> None:
    """Gives her the sessions that the cases read: `sessions` in all, of which the newest 200 are long."""
    async with connect(user.url) as http:
        her, numbers = Caller(user, http), iter(range(sessions))

        async def lane() -> None:
            for number in numbers:
                short = user.short_prompts[number % len(user.short_prompts)]
                prompt = user.long_prompt if number >= sessions - 200 else short
                await her.write(prompt, max_tokens=1, matter=f"Matter {number // 10}")

        stopped = her.write("The Licensee shall", max_tokens=2700, ignore_eos=True, stop=_STOPS)
        with_stops, *_ = await asyncio.gather(stopped, *(lane() for _ in range(64)))
        user.with_stops = with_stops or ""
        user.long_session = await her.write(user.long_prompt, max_tokens=1) or ""
        if her.statuses.keys() != {200, 201}:
            raise ConnectionError(f"the heavy user's sessions were not all written: {dict(her.statuses)}")


async def cache_survives(user: HeavyUser, name: str, lawyers_key: str) -> bool:
    """Whether a lawyer's prompt is still in every firm's cache after the case's flood."""
    case, prompt = CASES[name], f"{random.getrandbits(48)} {user.short_prompts[0]}"
    async with connect(user.url) as http:
        her, lawyer, acts = (
            Caller(user, http),
            Caller(replace(user, key=lawyers_key), http),
            iter(range(case.flood)),
        )

        async def lane() -> None:
            for _ in acts:
                await case.act(her)

        await _complete(lawyer, prompt, 1)
        await asyncio.gather(*(lane() for _ in range(case.lanes)))
        answer = await _complete(lawyer, prompt, 1)
        if not (answer and her.statuses.keys() <= {200, 201}):
            raise ConnectionError(f"the flood was not all accepted: {dict(her.statuses + lawyer.statuses)}")
        return bool(json.loads(answer)["usage"]["prompt_tokens_details"]["cached_tokens"])


async def press(user: HeavyUser, name: str, seconds: float) -> Counter[int]:
    """Plays one case, then cancels whatever it left open."""
    case = CASES[name]
    async with connect(user.url) as http:
        her = Caller(user, http)

        async def lane() -> None:
            while True:
                try:
                    await case.act(her)
                except (TimeoutError, aiohttp.ClientError):
                    her.statuses[0] += 1
                    await asyncio.sleep(_RETRY_S)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds), asyncio.TaskGroup() as group:
                for _ in range(case.lanes):
                    group.create_task(lane())
    async with connect(user.url) as http:
        await _cancel_open(Caller(user, http))
    return her.statuses


async def _cancel_open(her: Caller) -> None:
    query: dict[str, str | int] = {"limit": 200}
    while content := await her.ask("GET", "/v1/sessions", params=query):
        page = json.loads(content)
        running = [each["id"] for each in page["data"] if each["finish_reason"] is None]
        await asyncio.gather(*(her.ask("POST", f"/v1/sessions/{session}/cancel") for session in running))
        if not (running and page["next"]):
            return
        query["before"] = page["next"]
