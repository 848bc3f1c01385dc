"""The client against a real gateway, over a line that fails."""

import asyncio
import subprocess
import sys
import threading
from asyncio import create_task, to_thread

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from enbanc.client import ApiError, Client, ClientError, Commit, Done, Event, Paused, Resumed, Unreachable
from enbanc.sockets import VANISHED_S
from tests.client.line import line_to
from tests.gateway.rig import Rig, until

TEXT = "§ 4.2 “Énergie” 株式会社 🙂\n\nshall\u2028pay."


def text_of(events: list[Event]) -> str:
    return "".join(event.text for event in events if isinstance(event, Commit | Done))


async def test_a_session_has_every_field_of_the_apis(rig: Rig) -> None:
    session = await to_thread(Client(rig.url, rig.user.key).start, "The Licensee")
    assert msgspec.structs.asdict(session) == await rig.user.get(f"/v1/sessions/{session.id}")


async def test_a_stream_cut_anywhere_loses_and_repeats_nothing(rig: Rig) -> None:
    tokens = rig.spell(TEXT)
    session = await rig.user.create(max_tokens=len(tokens))
    await rig.puppet.commit(session, tokens)
    cuts = range(0, 700, 23)
    async with line_to(rig.url, [size for cut in cuts for size in (cut, 1 << 20)]) as line:
        client = Client(line.url, rig.user.key)
        while line.connections < 2 * len(cuts):
            events = await to_thread(list, client.stream(session))
            assert text_of(events) == f" {TEXT}"
            assert [token for event in events[:-1] for token in event.tokens] == tokens


async def test_a_stream_moves_on_from_a_gateway_that_has_gone_silent(rig: Rig) -> None:
    tokens = rig.spell(TEXT)
    session = await rig.user.create(max_tokens=len(tokens))
    events: list[Event] = []
    async with line_to(rig.url) as line:
        client = Client([line.url, rig.url], rig.user.key, silence_s=1)
        reading = create_task(to_thread(lambda: [events.append(event) for event in client.stream(session)]))
        await rig.puppet.commit(session, tokens[:5])
        await until(lambda: events)
        line.down = True
        line.deafen()
        await rig.puppet.commit(session, tokens[5:])
        await reading
    assert text_of(events) == f" {TEXT}"


async def test_a_pause_longer_than_the_patience_is_no_failure(rig: Rig) -> None:
    session = await rig.user.create(max_tokens=1)
    stream = Client(rig.url, rig.user.key, patience_s=0).stream(session)
    rig.puppet.report(["firm-01"])
    assert await to_thread(next, stream) == Paused(["firm-01"])
    rig.puppet.report([])
    assert await to_thread(next, stream) == Resumed()
    await rig.puppet.commit(session, rig.spell("pay"))
    assert (await to_thread(list, stream))[-1] == Done("length", 1, "")


async def test_a_start_whose_answer_is_lost_makes_one_session(rig: Rig) -> None:
    async with line_to(rig.url, [0, 0, 400]) as line:
        session = await to_thread(Client(line.url, rig.user.key).start, "The Licensee", seed=2**53 - 1)
        assert line.connections == 4
    assert session.seed == 2**53 - 1
    assert [found["id"] for found in (await rig.user.get("/v1/sessions"))["data"]] == [session.id]


async def test_a_refusal_is_not_retried_and_names_the_field(rig: Rig) -> None:
    retries: list[ClientError] = []
    with pytest.raises(ApiError) as refusal:
        await to_thread(Client(rig.url, rig.user.key, on_retry=retries.append).start, "The", temperature=3)
    assert (refusal.value.status, refusal.value.param, retries) == (400, "temperature", [])


async def test_patience_runs_out(rig: Rig) -> None:
    async with line_to(rig.url) as line:
        line.down = True
        with pytest.raises(Unreachable, match=line.url):
            await to_thread(Client(line.url, rig.user.key, patience_s=0.3).get, "any")


async def test_history_pages_and_filters(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("enbanc.client.api._PAGE", 2)
    made = [await rig.user.create(f"Clause {n} & 100%", matter="A&B" if n % 2 else "") for n in range(5)]
    client = Client(rig.url, rig.user.key)

    async def found(**filters: str) -> list[str]:
        return [session.id for session in await to_thread(list, client.history(**filters))]

    assert await found() == made[::-1]
    assert await found(matter="A&B") == [made[3], made[1]]
    assert await found(search="4 & 100%") == [made[4]]


async def test_the_key_does_not_follow_a_redirect() -> None:
    asked: list[str] = []

    async def redirect(request: web.BaseRequest) -> web.Response:
        asked.append(request.path)
        return web.Response(status=302, headers={"Location": "/elsewhere"})

    async with RawTestServer(redirect) as server:
        with pytest.raises(ApiError, match="302"):
            await to_thread(Client(str(server.make_url("/")), "key").get, "one")
    assert asked == ["/v1/sessions/one"]


@pytest.mark.parametrize(
    "url",
    ["localhost:8400", "file:///tmp", "http://", "http://host:port", "http://host/#draft", "http://host/é"],
)
def test_an_address_must_be_http(url: str) -> None:
    with pytest.raises(ClientError, match="is not an address"):
        Client(url, "key")


def test_the_client_and_its_commands_load_no_numeric_library() -> None:
    code = "import sys, enbanc.cli.generate, enbanc.cli.status; print({'numpy', 'numba'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "set()\n"


@pytest.mark.parametrize("path", ["/", "/v1", "/v1/"])
async def test_the_address_may_be_written_as_for_an_openai_client(rig: Rig, path: str) -> None:
    session = await rig.user.create()
    assert (await to_thread(Client(rig.url + path, rig.user.key).get, session)).id == session


async def test_an_address_with_a_wrong_path_is_named(rig: Rig) -> None:
    with pytest.raises(ApiError, match=f"no route {rig.url}/status/v1/sessions; give its address"):
        await to_thread(Client(f"{rig.url}/status", rig.user.key).start, "The")


def test_a_number_that_json_cannot_hold_does_not_become_the_default() -> None:
    with pytest.raises(ClientError, match="temperature"):
        Client("http://127.0.0.1:1", "key", patience_s=0).start("The", temperature=float("nan"))


async def test_threads_that_fail_together_move_on_to_the_same_gateway(rig: Rig) -> None:
    session, arrived, both = await rig.user.create(), [], asyncio.Event()

    async def failing(request: web.BaseRequest) -> web.Response:
        arrived.append(request)
        if len(arrived) == 2:
            both.set()
        await both.wait()
        return web.Response(status=503)

    async with RawTestServer(failing) as bad, line_to(rig.url) as good:
        urls, retrying = [str(bad.make_url("")), good.url], threading.Barrier(2)
        client = Client(urls, rig.user.key, on_retry=lambda _: len(arrived) > 2 or retrying.wait())
        await asyncio.gather(*(to_thread(client.get, session) for _ in range(2)))
        await to_thread(client.get, session)
    assert len(arrived) == 2


def test_an_idempotency_key_that_no_header_can_hold_is_named() -> None:
    with pytest.raises(ClientError, match="idempotency key"):
        Client("http://127.0.0.1:1", "key", patience_s=0).start("The", idempotency_key="契約")


async def test_a_caller_who_gives_up_on_a_retry_still_hears_of_the_lost_answer() -> None:
    statuses = iter([504, 503])

    async def answer(_: web.BaseRequest) -> web.Response:
        return web.Response(status=next(statuses))

    def give_up(error: ClientError) -> None:
        if isinstance(error, ApiError) and error.status == 503:
            raise error

    async with RawTestServer(answer) as gateway:
        client = Client(str(gateway.make_url("")), "key", on_retry=give_up)
        with pytest.raises(ApiError) as caught:
            await to_thread(client.start, "The", idempotency_key="once")
    assert (caught.value.outcome_unknown, caught.value.idempotency_key) == (True, "once")


async def test_a_refusal_after_a_lost_answer_still_says_that_the_outcome_is_unknown() -> None:
    statuses = iter([504, 401])

    async def answer(_: web.BaseRequest) -> web.Response:
        return web.Response(status=next(statuses))

    async with RawTestServer(answer) as gateway:
        with pytest.raises(ApiError) as caught:
            await to_thread(Client(str(gateway.make_url("")), "key").start, "The", idempotency_key="once")
    assert (caught.value.status, caught.value.outcome_unknown, caught.value.idempotency_key) == (
        401,
        True,
        "once",
    )


@pytest.mark.heavy
@pytest.mark.parametrize("size", [30_000, 20 << 20])
async def test_a_gateway_that_is_slow_to_read_and_answer_has_not_vanished(size: int) -> None:
    async def dawdle(request: web.BaseRequest) -> web.Response:
        await asyncio.sleep(VANISHED_S + 2)
        await request.content.read()
        return web.json_response({"id": "file"})

    async with RawTestServer(dawdle) as server:
        client = Client(str(server.make_url("")), "key", patience_s=0)
        assert await to_thread(client.upload, "requests", bytes(size)) == "file"
