import asyncio
import json
import socket
import time

import pytest
from hypothesis import given
from hypothesis import strategies as st
from yarl import URL

from enbanc.gateway.reading.events import _STATUS_LAG_S
from enbanc.gateway.reading.hub import Tail
from enbanc.store import Append
from enbanc.wire.feed import Commits, SavedTokens, Status
from tests.gateway.rig import Client, Rig, Sent, joined, until

AWKWARD = "§ 4.2 “Énergie” 株式会社 🙂 \U0001f9ec ends"


async def test_a_stream_resumes_at_every_token_without_breaking_a_character(rig: Rig) -> None:
    tokens = rig.spell(AWKWARD)
    session = await rig.user.create(max_tokens=len(tokens))
    live = []
    async with rig.user.stream(session) as stream:
        assert stream.response.headers["X-Accel-Buffering"] == "no"
        for token in tokens:
            await rig.puppet.commit(session, [token])
            live.append(await stream.next())
        live += await stream.rest()
    assert joined(live) == (tokens, f" {AWKWARD}")
    assert live[-1].data == {"finish_reason": "length", "count": len(tokens), "text": ""}
    for after in range(len(tokens) + 1):
        async with rig.user.stream(session, f"?after={after}") as stream:
            rest, text = joined(await stream.rest())
        assert rest == tokens[after:]
        assert "".join(event.data["text"] for event in live[:after]) + text == f" {AWKWARD}"


async def test_last_event_id_overrules_the_url_that_a_browser_repeats(rig: Rig) -> None:
    session = await rig.user.create(max_tokens=4)
    await rig.puppet.commit(session, [500, 501, 502, 503])
    async with rig.user.stream(session, "?after=1", headers={"Last-Event-ID": "3"}) as stream:
        assert joined(await stream.rest())[0] == [503]


async def test_a_stream_may_start_at_a_token_that_is_still_to_come(rig: Rig) -> None:
    session = await rig.user.create(max_tokens=4)
    async with rig.user.stream(session, "?after=2") as stream:
        await rig.puppet.commit(session, [500])
        await rig.puppet.commit(session, [501, 502, 503])
        assert joined(await stream.rest())[0] == [502, 503]


async def test_the_start_of_a_stop_string_is_held_back_until_the_end(rig: Rig) -> None:
    session = await rig.user.create(stop="shall not")
    async with rig.user.stream(session) as stream:
        await rig.puppet.commit(session, rig.spell("hereby shall"))
        assert (await stream.next()).data["text"] == " hereby "
        assert (await rig.user.get(f"/v1/sessions/{session}"))["text"] == " hereby "
        cancelled = await rig.user.call("POST", f"/v1/sessions/{session}/cancel")
        (done,) = await stream.rest()
    assert (done.data["finish_reason"], done.data["text"]) == ("cancelled", "shall")
    assert (cancelled["state"], cancelled["text"]) == ("cancelled", " hereby shall")


async def test_commits_that_the_feed_drops_or_repeats_arrive_once_each(rig: Rig) -> None:
    session = await rig.user.create(max_tokens=6)
    async with rig.user.stream(session) as stream:
        first = await rig.puppet.commit(session, [500, 501])
        await rig.puppet.commit(session, [502], announce=False)
        await rig.puppet.commit(session, [503])
        rig.puppet.broadcast(Commits([first]))
        await rig.puppet.commit(session, [504, 505], announce=False)
        assert joined(await stream.rest())[0] == [500, 501, 502, 503, 504, 505]


@given(st.lists(st.integers(1, 4), min_size=1, max_size=12), st.randoms())
def test_a_tail_is_a_prefix_whatever_order_commits_come_in(sizes: list[int], random) -> None:
    whole = list(range(sum(sizes)))
    commits = [(start := sum(sizes[:n]), whole[start : start + size]) for n, size in enumerate(sizes)] * 2
    random.shuffle(commits)
    tail = Tail()
    for start, tokens in commits:
        tail.extend(start, tokens)
        assert tail.tokens.tolist() == whole[: len(tail.tokens)]
    assert tail.tokens.tolist() == whole
    assert not tail.has_gap


async def test_a_stream_outlives_its_coordinator(rig: Rig) -> None:
    session = await rig.user.create(max_tokens=3)
    async with rig.user.stream(session) as stream:
        await rig.puppet.commit(session, [500], announce=False)
        rig.puppet.crash()
        first = await stream.next()
        await rig.puppet.start()
        await until(lambda: rig.puppet.channels)
        await rig.puppet.commit(session, [501, 502])
        assert joined([first, *await stream.rest()])[0] == [500, 501, 502]


async def test_a_pause_names_the_firm_and_keeps_the_connection_alive(rig: Rig) -> None:
    session = await rig.user.create(max_tokens=1)
    async with rig.user.stream(session) as stream:
        rig.puppet.report(["firm-01"])
        assert await stream.next() == Sent("paused", {"waiting_for": ["firm-01"]})
        assert await stream.next(comments=True) == Sent(":")
        shown = await rig.user.get(f"/v1/sessions/{session}")
        assert (shown["state"], shown["waiting_for"]) == ("paused", ["firm-01"])
        rig.puppet.crash()  # Losing the witness is not the firm's return.
        await rig.puppet.start()
        await until(lambda: rig.puppet.channels)
        assert await stream.next(comments=True) == Sent(":")
        rig.puppet.report([])
        assert await stream.next() == Sent("resumed", {})


async def test_resumed_comes_before_the_tokens_that_end_a_pause(rig: Rig) -> None:
    session = await rig.user.create(max_tokens=1)
    rig.puppet.report(["firm-01"])
    async with rig.user.stream(session) as stream:
        assert (await stream.next()).name == "paused"
        await rig.puppet.commit(session, [500])
        assert [event.name for event in await stream.rest()] == ["resumed", "commit", "done"]


async def test_tokens_that_a_firm_scored_before_it_left_do_not_hide_that_it_is_away(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("enbanc.gateway.reading.events._STATUS_LAG_S", 1000)
    session = await rig.user.create(max_tokens=2)
    rig.puppet.report(["firm-01"])
    async with rig.user.stream(session) as stream:
        assert (await stream.next()).name == "paused"
        await rig.puppet.commit(session, [500])
        assert [(await stream.next()).name for _ in range(3)] == ["resumed", "commit", "paused"]


async def test_an_old_status_does_not_pause_a_stream_that_a_connected_firm_has_resumed(rig: Rig) -> None:
    session = await rig.user.create(max_tokens=2)
    rig.puppet.offer({"firm-01": ["model"]})
    rig.puppet.report(["firm-01"])
    async with rig.user.stream(session) as stream:
        assert (await stream.next()).name == "paused"
        began = time.monotonic()
        await rig.puppet.commit(session, [500])
        assert [(await stream.next()).name for _ in range(3)] == ["resumed", "commit", "paused"]
        assert time.monotonic() - began >= _STATUS_LAG_S


async def test_a_session_that_waits_for_a_reason_of_its_own_names_absent_firms_too(rig: Rig) -> None:
    session = await rig.user.create()
    async with rig.user.stream(session) as stream:
        for silent in [], ["firm-00"]:
            lacking = {rig.puppet.roster.id: silent}
            rig.puppet.broadcast(Status(rig.puppet.name, 1, lacking, lacking, {session: ["firm-01"]}, {}))
            assert await stream.next() == Sent("paused", {"waiting_for": [*silent, "firm-01"]})


async def test_a_failed_session_says_why(rig: Rig) -> None:
    session = await rig.user.create()
    async with rig.user.stream(session) as stream:
        await rig.store.ledger.append(
            [Append(session, 0, 0, [], b"", finish_reason="failed", failure="a cap")]
        )
        rig.puppet.broadcast(Commits([SavedTokens(session, 0, [], True)]))
        (done,) = await stream.rest()
    assert done.data == {"finish_reason": "failed", "count": 0, "text": "", "error": "a cap"}


async def test_hanging_up_frees_the_stream_and_leaves_the_session_running(rig: Rig) -> None:
    session = await rig.user.create()
    async with rig.user.stream(session):
        assert await rig.admin.metric("enbanc_streams") == 1

    async def freed() -> bool:
        return await rig.admin.metric("enbanc_streams") == 0

    await until(freed)
    assert (await rig.user.get(f"/v1/sessions/{session}"))["state"] == "running"


async def test_any_gateway_serves_and_cancels_any_session(rig: Rig) -> None:
    session = await rig.user.create()
    elsewhere = await rig.client("Ada", await rig.gateway())
    async with elsewhere.stream(session) as stream:
        await rig.puppet.commit(session, [500])
        await rig.user.call("POST", f"/v1/sessions/{session}/cancel")
        events = await stream.rest()
    assert joined(events)[0] == [500]
    assert events[-1].data["finish_reason"] == "cancelled"


async def test_a_reader_that_takes_nothing_is_cut_off_and_delays_nobody(rig: Rig) -> None:
    user = await rig.client("Ada", await rig.gateway(slow_reader_s=0.5, max_output_tokens=30_000))
    session = await user.create(max_tokens=30_000)
    url = URL(user.url)
    loop = asyncio.get_running_loop()
    request = (
        f"GET /v1/sessions/{session}/stream HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {user.key}\r\n\r\n"
    )

    async def streams(count: int) -> bool:
        return await Client(rig.http, user.url, rig.admin.key).metric("enbanc_streams") == count

    with socket.socket() as idle:
        idle.setblocking(False)
        idle.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        await loop.sock_connect(idle, (url.host, url.port))
        await loop.sock_sendall(idle, request.encode())
        await until(lambda: streams(1))
        longest = max(range(32000), key=lambda token: len(rig.puppet.tokenizer.pieces[token]))
        async with user.stream(session) as stream:
            await rig.puppet.commit(session, [longest] * 29_999)
            while (await stream.next()).id != "29999":
                pass
        await until(lambda: streams(0))


async def test_no_text_ends_a_line_even_for_clients_that_split_on_unicode(rig: Rig) -> None:
    text = "a\u2028b\u2029c\x85d\x0be\x1cf\rg\n\ndata: h"
    tokens = rig.spell(text)
    session = await rig.user.create(max_tokens=len(tokens))
    await rig.puppet.commit(session, tokens)
    async with rig.user.stream(session) as stream:
        lines = (await stream.response.text()).splitlines()
    said = [json.loads(line.removeprefix("data: ")) for line in lines if line.startswith("data: ")]
    assert [event["text"] for event in said] == [f" {text}", ""]
