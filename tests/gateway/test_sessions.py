import asyncio
import threading

import pytest
from msgspec.structs import replace

from enbanc.domain.tokenizer import SentencePiece
from enbanc.store import NoSuchSession, Unavailable
from enbanc.wire.feed import Cancel, Nudge
from tests.gateway.rig import DEADLINE_S, Client, Rig, until


async def test_a_session_shows_its_text_and_every_setting_used(rig: Rig) -> None:
    created = await rig.user.call("POST", "/v1/sessions", 201, json={"prompt": "The Licensee", "stop": "."})
    assert await rig.puppet.next_session() == created["id"]
    assert (created["tokens"], created["text"], created["finish_reason"]) == ([], "", None)
    await rig.puppet.commit(created["id"], rig.spell("shall pay. And more"))
    shown = await rig.user.get(f"/v1/sessions/{created['id']}")
    expected = {
        "state": "finished",
        "finish_reason": "stop",
        "waiting_for": [],
        "place": None,
        "wait_s": None,
        "wait_reason": None,
        "reading": None,
        "roster": rig.puppet.roster.id,
    }
    expected |= {"text": " shall pay", "tokens": rig.spell("shall pay."), "seed": created["seed"]}
    expected |= {"max_tokens": 512, "temperature": 0.7, "top_p": 1, "stop": ["."], "ignore_eos": False}
    assert {name: shown[name] for name in expected} == expected


async def test_provenance_covers_every_token(rig: Rig) -> None:
    session = await rig.user.create()
    await rig.puppet.commit(session, [500, 501])
    await rig.puppet.commit(session, [502], server=1)
    spans = (await rig.user.get(f"/v1/sessions/{session}/provenance"))["spans"]
    assert [(span["start"], span["count"], len(span["workers"])) for span in spans] == [(0, 2, 3), (2, 1, 3)]
    assert spans[1]["workers"][2] == {
        "firm": "firm-02",
        "server": "firm-02/1",
        "model": "model-2",
        "weight": 3,
    }


async def test_cancelling_keeps_the_tokens_and_tells_the_owner(rig: Rig) -> None:
    session = await rig.user.create()
    await rig.puppet.commit(session, [500])
    for _ in range(2):
        cancelled = await rig.user.call("POST", f"/v1/sessions/{session}/cancel")
        assert (cancelled["finish_reason"], cancelled["tokens"]) == ("cancelled", [500])
    await until(lambda: Cancel(session) in rig.puppet.heard)


async def test_an_idempotency_key_gives_one_session_to_each_user(rig: Rig) -> None:
    async def create(client: Client) -> str:
        options = {"json": {"prompt": "The"}, "headers": {"Idempotency-Key": "once"}}
        return (await client.call("POST", "/v1/sessions", 201, **options))["id"]

    (session,) = set(await asyncio.gather(*(create(rig.user) for _ in range(10))))
    assert await create(await rig.client("Grace")) != session
    rig.puppet.report(["firm-01"])
    assert await create(rig.user) == session


async def test_a_nudge_names_each_new_session(rig: Rig) -> None:
    short, long = await rig.user.create("The Licensee"), await rig.user.create("indemnify " * 4000)
    await until(lambda: sum(isinstance(each, Nudge) for each in rig.puppet.heard) == 2)
    assert [each for each in rig.puppet.heard if isinstance(each, Nudge)] == [
        Nudge(each) for each in (short, long)
    ]


async def test_a_silent_firm_refuses_new_sessions_by_name_and_leaves_none(rig: Rig) -> None:
    rig.puppet.report(["firm-02"])
    async with rig.user.request("POST", "/v1/sessions", json={"prompt": "The"}) as response:
        assert response.status == 503
        assert "Retry-After" in response.headers
        assert "firm-02" in (await response.json())["error"]["message"]
    assert (await rig.user.get("/v1/sessions"))["data"] == []
    assert await rig.user.get("/health") == {"status": "ok", "ready": False, "coordinators": 0}


async def test_a_new_session_waits_for_a_firm_that_is_briefly_away(rig: Rig) -> None:
    patient = await rig.client("Ada", await rig.gateway(admission_wait_s=30))
    rig.puppet.report(["firm-02"])
    creating = asyncio.create_task(patient.create())
    await asyncio.sleep(0.2)
    assert not creating.done()
    rig.puppet.report([])
    assert await creating


async def test_a_write_whose_answer_is_lost_makes_one_session(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    create = rig.store.sessions.create

    async def lose_the_answer(*arguments, **options):
        monkeypatch.undo()
        await create(*arguments, **options)
        raise Unavailable("the connection broke")

    monkeypatch.setattr(rig.store.sessions, "create", lose_the_answer)
    session = await rig.user.create()
    assert [listed["id"] for listed in (await rig.user.get("/v1/sessions"))["data"]] == [session]


async def test_history_is_paged_newest_first(rig: Rig) -> None:
    sessions = [await rig.user.create() for _ in range(5)]
    await (await rig.client("Grace")).create()
    seen, query = [], {}
    while query is not None:
        page = await rig.user.get("/v1/sessions", limit=2, **query)
        seen += [session["id"] for session in page["data"]]
        query = page["next"] and {"before": page["next"]}
    assert seen == sessions[::-1]


async def test_only_its_owner_can_tell_that_a_session_exists(rig: Rig) -> None:
    session = await rig.user.create()
    for stranger in (await rig.client("Grace"), rig.admin):
        for method, path in [("GET", ""), ("GET", "/stream"), ("GET", "/provenance"), ("POST", "/cancel")]:
            refusal = await stranger.call(method, f"/v1/sessions/{session}{path}", 404)
            assert refusal == await stranger.call(method, f"/v1/sessions/{'0' * 24}{path}", 404)
    assert (await rig.user.get(f"/v1/sessions/{session}"))["state"] == "running"


async def test_keys(rig: Rig) -> None:
    grace = {"name": "Grace", "firm": "firm-01"}
    await rig.user.call("POST", "/v1/admin/users", 403, json=grace)
    made = await rig.admin.call("POST", "/v1/admin/users", 201, json=grace)
    client = Client(rig.http, rig.url, made["key"])
    await client.create()
    await rig.store.accounts.revoke(made["id"])
    for refused in (client, Client(rig.http, rig.url, "")):
        for path in ("/v1/sessions", "/metrics"):
            assert (await refused.get(path, 401))["error"]["type"] == "authentication_error"
    await rig.admin.call("POST", "/v1/sessions", 403, json={"prompt": "The"})


async def test_metrics_carry_the_coordinators_counters(rig: Rig) -> None:
    assert await rig.admin.metric("enbanc_engine_tokens_total") == 7
    rig.puppet.report(["firm-01"])
    await until(lambda: rig.user.metric('enbanc_firm_silent{firm="firm-01"}'))


async def test_a_lawyers_metrics_do_not_move_with_anothers_work(rig: Rig) -> None:
    async def seen() -> str:
        async with rig.user.request("GET", "/metrics") as response:
            return await response.text()

    operators = await rig.admin.call("POST", "/v1/admin/users", 201, json={"name": "p", "firm": "operator"})
    prometheus = Client(rig.http, rig.url, operators["key"])
    rig.puppet.offer({"firm-00": ["model-0"]})
    await until(lambda: rig.user.metric("enbanc_server_up"))
    before = await seen()
    await (await rig.client("Grace")).create()
    rig.puppet.servers = [replace(each, read=321, bytes_in=9, passes=2) for each in rig.puppet.servers]
    rig.puppet.report([])
    await until(lambda: prometheus.metric("enbanc_server_read_total"))
    assert await seen() == before


async def test_bad_input_is_refused_by_name_and_creates_nothing(rig: Rig) -> None:
    async def refused(method: str, path: str, status: int, **options) -> str | None:
        error = (await rig.user.call(method, path, status, **options))["error"]
        assert error.keys() == {"message", "type", "code", "param"}
        return error["param"]

    async def endless():
        for _ in range(80):
            yield b" " * 65536

    assert await refused("POST", "/v1/sessions", 400, json={"prompt": "The", "k": 1025}) == "k"
    assert await refused("POST", "/v1/sessions", 400, json={"prompt": "clause " * 40_000}) == "prompt"
    assert await refused("POST", "/v1/sessions", 400, json={"prompt": "The", "roster": "old"}) == "roster"
    assert await refused("POST", "/v1/sessions", 413, data=endless()) == "prompt"
    assert await refused("POST", "/v1/sessions", 400, data=b"prompt=The") is None
    assert await refused("GET", "/v1/sessions?limit=0", 400) == "limit"
    assert await refused("PUT", "/v1/sessions", 405) is None
    assert await refused("GET", "/v2", 404) is None
    assert (await rig.user.get("/v1/sessions"))["data"] == []
    session = await rig.user.create(max_tokens=5)
    for after in ("-1", "x", "6", "1.0", "９"):
        assert await refused("GET", f"/v1/sessions/{session}/stream?after={after}", 400) == "after"


async def test_the_stated_limits_are_allowed(rig: Rig) -> None:
    await rig.user.create(max_tokens=8192)
    await rig.widen(131_072)
    body = {"prompt": "the " * 127_998 + "the"}
    assert (await rig.user.call("POST", "/v1/sessions", 201, json=body))["prompt_tokens"] == 128_000
    await rig.user.call("POST", "/v1/sessions", 400, json={"prompt": "the " + body["prompt"]})


async def test_a_write_that_is_given_up_on_is_undone_when_the_store_is_back(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    user, create = await rig.client("Ada", await rig.gateway(store_wait_s=0)), rig.store.sessions.create

    async def lose_the_answer(*arguments, **options):
        await create(*arguments, **options)
        raise Unavailable("the connection broke")

    async def gone() -> bool:
        return (await user.get("/v1/sessions"))["data"] == []

    monkeypatch.setattr(rig.store.sessions, "create", lose_the_answer)
    assert (await user.call("POST", "/v1/sessions", 504, json={"prompt": "The"}))["error"][
        "code"
    ] == "outcome_unknown"
    await until(gone)


async def test_history_is_labelled_linked_searched_and_deleted(rig: Rig) -> None:
    async def found(**query: str) -> list[str]:
        return [session["id"] for session in (await rig.user.get("/v1/sessions", **query))["data"]]

    first = await rig.user.create("A precedent. The Licensor", matter=" Acme ", clause_start=13, stop=".")
    await rig.puppet.commit(first, rig.spell("indemnifies."))
    second = await rig.user.create(parent=first)
    assert (await rig.user.get(f"/v1/sessions/{second}"))["parent"] == first
    assert await found(matter="Acme") == await found(q="INDEMNIFIES precedent") == [first]
    assert (await rig.user.get("/v1/sessions"))["data"][1]["preview"] == "The Licensor"
    grace = await rig.client("Grace")
    await grace.call("POST", "/v1/sessions", 400, json={"prompt": "The", "parent": first})
    await grace.call("DELETE", f"/v1/sessions/{first}", 404)
    assert (await grace.get("/v1/matters"), await rig.user.get("/v1/matters")) == (
        {"data": []},
        {"data": ["Acme"]},
    )
    await rig.user.call("DELETE", f"/v1/sessions/{first}")
    assert await found() == [second]


@pytest.mark.parametrize("reconstruction", ["renormalize", "uniform"])
async def test_a_lawyer_is_not_shown_the_dropped_mass(rig: Rig, reconstruction: str) -> None:
    session = await rig.user.create(reconstruction=reconstruction)
    await rig.puppet.commit(session, [500, 501, 502])
    assert (await rig.user.get(f"/v1/sessions/{session}"))["dropped_mass"] is None
    assert [each["dropped_mass"] for each in (await rig.user.get("/v1/sessions"))["data"]] == [None]


async def test_a_long_prompt_being_tokenized_holds_up_nobody_else(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    encode, started, release = SentencePiece.encode, threading.Event(), threading.Event()

    def slowly(tokenizer: SentencePiece, text: str, split=None) -> list[int]:
        if text.startswith("slow"):
            started.set()
            assert release.wait(DEADLINE_S)
        return encode(tokenizer, text, split)

    monkeypatch.setattr(SentencePiece, "encode", slowly)
    bulk = [asyncio.create_task(rig.user.create("slow " * 1000)) for _ in range(5)]
    await until(started.is_set)
    await rig.user.get("/health")
    await (await rig.client("Grace")).create("long " * 1000)
    assert not any(task.done() for task in bulk)
    release.set()
    await asyncio.gather(*bulk)


async def test_a_refused_session_is_removed_even_if_its_write_shows_late(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    """As on PostgreSQL, where a commit that waits for a standby is not yet visible."""
    sessions, waiting, create = rig.store.sessions, [], rig.store.sessions.create

    async def give_up(new, **options):
        waiting.append((new, options))
        raise Unavailable("no standby")

    monkeypatch.setattr(sessions, "create", give_up)
    user = await rig.client("Ada", await rig.gateway(store_wait_s=0))
    await user.call("POST", "/v1/sessions", 504, json={"prompt": "The"})
    new, options = waiting[0]
    await until(lambda: sessions.deleted_at(options["session_id"]))
    with pytest.raises(NoSuchSession):
        await create(new, **options)
    assert (await user.get("/v1/sessions"))["data"] == []
