"""The compatible routes, through the real `openai` package."""

import asyncio
from collections.abc import AsyncIterator
from pathlib import Path

import openai
import pytest

from enbanc.domain.request import MAX_SEED
from enbanc.domain.roster import Roster
from enbanc.gateway.limits import shares
from enbanc.models.card import load_tokenizer
from enbanc.wire.feed import Cancel
from tests.gateway.rig import Rig, until
from tests.gateway.test_admission import held_up
from tests.models.tiny import add_conventions, save_tokenizer

CHAT = {"model": "enbanc", "messages": [{"role": "user", "content": "The Licensee"}]}
COMPLETION = {"model": "enbanc", "prompt": "The Licensee"}
pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")


@pytest.fixture
async def client(rig: Rig) -> AsyncIterator[openai.AsyncOpenAI]:
    async with openai.AsyncOpenAI(base_url=f"{rig.url}/v1", api_key=rig.user.key) as client:
        yield client


async def test_a_completion_is_a_session(rig: Rig, client: openai.AsyncOpenAI) -> None:
    asking = asyncio.create_task(client.completions.create(**COMPLETION, stop=["."], seed=5))
    session = await rig.puppet.next_session()
    await rig.puppet.commit(session, rig.spell("shall pay. More"))
    answer = await asking
    assert (answer.id, answer.object, answer.seed) == (session, "text_completion", 5)
    assert [(choice.text, choice.finish_reason) for choice in answer.choices] == [(" shall pay", "stop")]
    shown = await rig.user.get(f"/v1/sessions/{session}")
    assert (answer.usage.prompt_tokens, answer.usage.completion_tokens) == (shown["prompt_tokens"], 3)


async def test_chat_messages_become_one_text_and_replies_can_be_sent_back(
    rig: Rig, client: openai.AsyncOpenAI
) -> None:
    parts = [{"type": "text", "text": "The "}, {"type": "text", "text": "Licensee"}]
    messages = [{"role": "system", "content": "A precedent."}, {"role": "user", "content": parts}]
    for prompt in ("A precedent.\n\nThe Licensee", "A precedent.\n\nThe Licensee shall\n\nMoreover"):
        asking = asyncio.create_task(
            client.chat.completions.create(model="enbanc", messages=messages, max_completion_tokens=1)
        )
        session = await rig.puppet.next_session()
        await rig.puppet.commit(session, rig.spell("shall pay"))
        (choice,) = (await asking).choices
        assert (choice.message.role, choice.message.content, choice.finish_reason) == (
            "assistant",
            " shall",
            "length",
        )
        assert (await rig.user.get(f"/v1/sessions/{session}"))["prompt"] == prompt
        messages += [choice.message.model_dump(), {"role": "user", "content": "Moreover"}]


async def test_a_stream_survives_a_pause_and_a_coordinator_crash(
    rig: Rig, client: openai.AsyncOpenAI
) -> None:
    tokens = rig.spell("§ 4.2 “Énergie” 株式会社 🙂 🧬")
    async with client.chat.completions.stream(**CHAT, max_tokens=len(tokens)) as stream:
        session = await rig.puppet.next_session()
        await rig.puppet.commit(session, tokens[:3])
        rig.puppet.report(["firm-01"])
        await asyncio.sleep(1.2)  # for heartbeats
        await rig.puppet.commit(session, tokens[3:-2], announce=False)
        rig.puppet.crash()
        await rig.puppet.start()
        await rig.puppet.commit(session, tokens[-2:])
        with pytest.raises(openai.LengthFinishReasonError) as caught:
            await stream.get_final_completion()
    assert caught.value.completion.choices[0].message.content == " § 4.2 “Énergie” 株式会社 🙂 🧬"


async def test_a_paused_stream_has_heartbeats_but_no_ids_or_named_events(rig: Rig) -> None:
    async with rig.user.request(
        "POST", "/v1/completions", json={**COMPLETION, "stream": True, "max_tokens": 2}
    ) as response:
        assert response.headers["X-Accel-Buffering"] == "no"
        session = await rig.puppet.next_session()
        await rig.puppet.commit(session, [500])
        rig.puppet.report(["firm-01"])
        text = await response.content.readuntil(b": waiting\n\n")
        await rig.puppet.commit(session, [501])
        text += await response.read()
    assert {line.partition(b":")[0] for line in text.splitlines()} == {b"data", b""}
    assert text.endswith(b"data: [DONE]\n\n")


@pytest.mark.parametrize(
    ("options", "counts"),
    [
        (None, [None, None]),
        ({"include_usage": True}, [None, None, 2]),
        ({"include_usage": True, "continuous_usage_stats": True}, [2, 2, 2]),
    ],
)
async def test_usage_comes_only_when_asked_and_counts_committed_tokens(
    rig: Rig, client: openai.AsyncOpenAI, options: dict | None, counts: list
) -> None:
    stream = await client.completions.create(**COMPLETION, stream=True, max_tokens=2, stream_options=options)
    await rig.puppet.commit(await rig.puppet.next_session(), [500, 501, 502, 503])
    chunks = [chunk async for chunk in stream]
    assert [chunk.usage and chunk.usage.completion_tokens for chunk in chunks] == counts
    assert [len(chunk.choices) for chunk in chunks] == [1, 1, 0][: len(counts)]
    assert {chunk.object for chunk in chunks} == {"text_completion"}


@pytest.mark.parametrize("stream", [False, True])
async def test_hanging_up_cancels(rig: Rig, client: openai.AsyncOpenAI, stream: bool) -> None:
    asking = asyncio.create_task(client.chat.completions.create(**CHAT, stream=stream))
    session = await rig.puppet.next_session()
    if stream:
        await (await asking).close()
    asking.cancel()
    await until(lambda: Cancel(session) in rig.puppet.heard)
    assert await rig.store.ledger.leases() == []


@pytest.mark.parametrize("stream", [False, True])
async def test_a_session_that_ends_early_never_looks_complete(
    rig: Rig, client: openai.AsyncOpenAI, stream: bool
) -> None:
    async def ask() -> None:
        async for _ in await client.chat.completions.create(**CHAT, stream=stream):
            pass

    asking = asyncio.create_task(ask())
    await rig.user.call("POST", f"/v1/sessions/{await rig.puppet.next_session()}/cancel")
    with pytest.raises(openai.APIError, match="ended early: cancelled"):
        await asking
    assert len((await rig.user.get("/v1/sessions"))["data"]) == 1


async def test_the_clients_own_retries_leave_no_session_behind(rig: Rig, client: openai.AsyncOpenAI) -> None:
    rig.puppet.report(["firm-02"])
    with pytest.raises(openai.InternalServerError, match="firm-02"):
        await client.with_options(max_retries=1).chat.completions.create(**CHAT)
    assert (
        await rig.admin.metric('enbanc_http_requests_total{route="POST /v1/chat/completions",status="503"}')
        == 2
    )
    assert (await rig.user.get("/v1/sessions"))["data"] == []


async def test_what_load_tools_send_is_understood(rig: Rig, client: openai.AsyncOpenAI) -> None:
    assert [model.id async for model in client.models.list()] == [(await client.models.retrieve("enbanc")).id]
    ids = rig.puppet.tokenizer.encode("The Licensee")
    usual = {"n": 1, "stop": None, "ignore_eos": True, "frequency_penalty": 0.0, "echo": False, "user": "me"}
    for prompt in (["The Licensee"], ids, [ids], ids[1:]):
        stream = await client.completions.create(model="enbanc", prompt=prompt, stream=True, extra_body=usual)
        session = await rig.store.sessions.get(await rig.puppet.next_session())
        assert (session.prompt, session.settings.ignore_eos) == (ids, True)
        await stream.close()


async def test_penalties_reach_the_session_on_every_route(rig: Rig) -> None:
    penalties = {"frequency_penalty": 0.25, "presence_penalty": -1}
    bodies = {
        "completions": COMPLETION,
        "chat/completions": CHAT,
        "responses": {"model": "enbanc", "input": "The"},
    }
    for route, body in bodies.items():
        async with rig.user.request("POST", f"/v1/{route}", json=body | penalties | {"stream": True}):
            view = await rig.user.get(f"/v1/sessions/{await rig.puppet.next_session()}")
        assert view.items() >= (penalties | {"rule": 2}).items()
    view = await rig.user.get(f"/v1/sessions/{await rig.user.create(frequency_penalty=0)}")
    assert view["rule"] == 1


async def test_a_callers_own_notes_are_accepted_and_stay_out_of_the_prompt(
    rig: Rig, client: openai.AsyncOpenAI
) -> None:
    stream = await client.chat.completions.create(
        model="enbanc",
        messages=[{"role": "user", "name": "ada", "content": "The Licensee"}],
        safety_identifier="ada",
        prompt_cache_key="leases",
        parallel_tool_calls=False,
        stream=True,
        stream_options={"include_obfuscation": False},
    )
    assert (await rig.store.sessions.get(await rig.puppet.next_session())).prompt_text == "The Licensee"
    await stream.close()


async def test_what_cannot_be_honoured_is_refused_by_name(rig: Rig) -> None:
    anywhere = {
        "n": 129,
        "logit_bias": {"5": 1},
        "logprobs": 0,
        "presence_penalty": 2.5,
        "top_k": 5,
        "store": False,
    }
    anywhere |= {"tools": [{"type": "function"}], "response_format": {"type": "xml"}, "seed": -2}
    anywhere |= {"stream_options": {"other": 1}, "max_tokens": 10**6, "stream": "yes"}
    image = [{"role": "user", "content": [{"type": "image_url", "image_url": {}}]}]
    cases = [
        ("completions", COMPLETION, *case)
        for case in [*anywhere.items(), ("prompt", ["a"] * 129), ("echo", True)]
    ]
    cases += [
        ("chat/completions", CHAT, *case)
        for case in [*anywhere.items(), ("max_completion_tokens", 0), ("prompt", "a")]
    ]
    cases.append(("chat/completions", CHAT, "stream_options", {"include_obfuscation": True}))
    for messages in (
        [],
        image,
        [{"role": "tool", "content": "a"}],
        [{"role": "user", "content": "\ud800"}],
        None,
    ):
        cases.append(("chat/completions", CHAT, "messages", messages))
    for route, body, name, value in cases:
        error = (await rig.user.call("POST", f"/v1/{route}", 400, json={**body, name: value}))["error"]
        assert (error["param"], name in error["message"]) == (name, True), error
    assert (await rig.user.call("POST", "/v1/completions", 404, json={**COMPLETION, "model": "gpt"}))[
        "error"
    ]["param"] == "model"
    assert (await rig.user.get("/v1/sessions"))["data"] == []


async def test_a_completion_that_its_client_has_templated_is_pointed_to_messages(rig: Rig) -> None:
    for prompt in ("<s>[INST] Draft. [/INST]", ["The", "\ufeff</s>"], [1, 2, 500]):
        answer = await rig.user.call("POST", "/v1/completions", 400, json=COMPLETION | {"prompt": prompt})
        assert (answer["error"]["param"], "as messages" in answer["error"]["message"]) == ("prompt", True)
    assert (await rig.user.get("/v1/sessions"))["data"] == []
    for route, body, text in (
        ("completions", COMPLETION | {"prompt": "A <s>tag</s>"}, "A <s>tag</s>"),
        ("chat/completions", CHAT | {"messages": [{"role": "user", "content": "<s>Old</s>"}]}, "<s>Old</s>"),
    ):
        async with rig.user.request("POST", f"/v1/{route}", json=body | {"stream": True}):
            session = await rig.store.sessions.get(await rig.puppet.next_session())
        assert rig.puppet.tokenizer.decode(session.prompt) == text
    assert (await rig.user.get(f"/v1/sessions/{await rig.user.create('<s>Old')}"))["prompt"] == "<s>Old"


NOTHING = {
    "repetition_penalty": 1.0,
    "length_penalty": 1.0,
    "top_k": -1,
    "min_p": 0.0,
    "min_tokens": 0,
    "n": 1,
    "use_beam_search": False,
    "include_stop_str_in_output": False,
    "skip_special_tokens": True,
    "stop_token_ids": [],
    "bad_words": [],
    "stop": "",
    "priority": 0,
    "request_id": "a-1",
    "best_of": 1,
    "spaces_between_special_tokens": True,
    "chat_template_kwargs": {"enable_thinking": False},
    "include": ["reasoning.encrypted_content"],
    "include_reasoning": False,
    "return_token_ids": False,
    "reasoning": {"effort": None, "summary": None},
    "reasoning_effort": "none",
    "verbosity": "medium",
    "text": {"format": {"type": "text"}, "verbosity": None},
    "prompt_cache_retention": "in_memory",
    "add_generation_prompt": True,
    "continue_final_message": False,
    "prompt_logprobs": None,
}
SOMETHING = {
    "repetition_penalty": 1.1,
    "top_k": 1,
    "min_p": 0.05,
    "min_tokens": 1,
    "stop_token_ids": [5],
    "skip_special_tokens": False,
    "priority": True,
    "chat_template_kwargs": {"enable_thinking": True},
    "reasoning_effort": "low",
    "include": ["message.output_text.logprobs"],
    "reasoning": {"effort": "high"},
    "text": {"verbosity": "low"},
    "prompt_logprobs": 0,
    "continue_final_message": True,
    "web_search_options": {},
    "cache_salt": "a",
    "request_id": 1,
}


@pytest.mark.parametrize(
    ("route", "body"),
    [
        ("completions", COMPLETION | {"add_special_tokens": True}),
        ("chat/completions", CHAT | {"add_special_tokens": False}),
        ("responses", {"model": "enbanc", "input": "The"}),
    ],
)
async def test_values_that_ask_for_nothing_change_nothing(rig: Rig, route: str, body: dict) -> None:
    for name, value in SOMETHING.items():
        error = (await rig.user.call("POST", f"/v1/{route}", 400, json=body | {name: value}))["error"]
        assert (error["param"], error["code"], name in error["message"]) == (
            name,
            "unsupported_parameter",
            True,
        )
    sessions = []
    for extra in ({}, NOTHING):
        async with rig.user.request(
            "POST", f"/v1/{route}", json=body | extra | {"stream": True, "seed": 1}
        ) as reply:
            assert reply.status == 200, await reply.text()
            sessions.append(await rig.store.sessions.get(await rig.puppet.next_session()))
    assert (sessions[0].prompt, sessions[0].settings) == (sessions[1].prompt, sessions[1].settings)


async def test_an_assistants_last_message_is_continued_or_the_request_is_refused(rig: Rig) -> None:
    body = CHAT | {"messages": [{"role": "assistant", "content": "The"}], "stream": True}
    await rig.user.call("POST", "/v1/chat/completions", 400, json=body | {"continue_final_message": False})
    body |= {"continue_final_message": True, "add_generation_prompt": False}
    async with rig.user.request("POST", "/v1/chat/completions", json=body) as reply:
        assert reply.status == 200


async def test_what_stock_clients_send_by_default_is_accepted(rig: Rig, client: openai.AsyncOpenAI) -> None:
    stream = await client.chat.completions.create(**CHAT, seed=-1, top_p=0, tool_choice="auto", stream=True)
    settings = (await rig.store.sessions.get(await rig.puppet.next_session())).settings
    assert (settings.seed >= 0, settings.temperature, settings.top_p) == (True, 0, 1)
    await stream.close()


@pytest.mark.parametrize(("words", "status"), [(40_000, 400), (2_200_000, 413)])
async def test_an_overlong_prompt_is_refused_in_the_words_that_frameworks_look_for(
    rig: Rig, words: int, status: int
) -> None:
    body = {"model": "enbanc", "messages": [{"role": "user", "content": "a " * words}]}
    message = (await rig.user.call("POST", "/v1/chat/completions", status, json=body))["error"]["message"]
    assert "prompt is too long" in message  # LiteLLM
    assert "exceeds the context window" in message  # LangChain


async def test_each_choice_is_a_session_with_its_own_seed(rig: Rig, client: openai.AsyncOpenAI) -> None:
    asking = asyncio.create_task(
        client.completions.create(model="enbanc", prompt=["The", "A party"], n=2, seed=MAX_SEED, max_tokens=1)
    )
    ids, words = [await rig.puppet.next_session() for _ in range(4)], ["one", "two", "three", "four"]
    for index in (2, 0, 3, 1):
        await rig.puppet.commit(ids[index], rig.spell(words[index]), cached=(0, 2, 3, 2)[index])
    answer = await asking
    assert [(c.index, c.text, c.session, c.seed) for c in answer.choices] == [
        (index, f" {words[index]}", ids[index], (MAX_SEED, 0)[index % 2]) for index in range(4)
    ]
    stored = [await rig.store.sessions.get(each) for each in ids]
    assert [each.prompt_text for each in stored] == ["The", "The", "A party", "A party"]
    assert answer.usage.prompt_tokens == len(stored[0].prompt) + len(stored[2].prompt)
    assert (answer.usage.completion_tokens, answer.usage.prompt_tokens_details.cached_tokens) == (4, 2)


async def test_streamed_choices_interleave(rig: Rig, client: openai.AsyncOpenAI) -> None:
    async with client.chat.completions.stream(**CHAT, n=2, stop=".") as stream:
        first, second = [await rig.puppet.next_session() for _ in range(2)]
        for session, text in [(second, "may"), (first, "shall pay."), (second, "not.")]:
            await rig.puppet.commit(session, rig.spell(text))
        choices = (await stream.get_final_completion()).choices
    said = [(choice.message.role, choice.message.content, choice.session) for choice in choices]
    assert said == [("assistant", " shall pay", first), ("assistant", " may not", second)]


@pytest.mark.parametrize("hangs_up", [False, True])
async def test_choices_end_together(rig: Rig, client: openai.AsyncOpenAI, hangs_up: bool) -> None:
    stream = await client.chat.completions.create(**CHAT, n=3, stream=True)
    ids = [await rig.puppet.next_session() for _ in range(3)]
    if hangs_up:
        await stream.close()
    else:
        await rig.user.call("POST", f"/v1/sessions/{ids[1]}/cancel")
        with pytest.raises(openai.APIError, match=f"{ids[1]} ended early"):
            async for _ in stream:
                pass
    await until(lambda: all(Cancel(each) in rig.puppet.heard for each in ids))


async def test_a_refused_prompt_of_a_list_leaves_none_of_the_others(rig: Rig) -> None:
    await rig.user.call(
        "POST", "/v1/completions", 400, json={"model": "enbanc", "prompt": ["a", "a " * 40_000]}
    )
    assert await rig.store.database.read("SELECT id FROM sessions UNION SELECT id FROM tombstones") == []
    full = await rig.client("Ada", await rig.gateway(max_sessions=1, max_queued=0))
    await full.call("POST", "/v1/completions", 429, json={"model": "enbanc", "prompt": ["a", "b"]})
    assert await rig.store.database.read("SELECT id FROM sessions UNION SELECT id FROM tombstones") == []


async def test_a_waiting_chat_request_gets_the_new_rosters_template(rig: Rig, tmp_path: Path) -> None:
    add_conventions(save_tokenizer(tmp_path / "instruct"))
    tokenizer = load_tokenizer(tmp_path / "instruct")
    user = await rig.client("Ada")
    async with held_up(user.request("POST", "/v1/chat/completions", json=CHAT | {"stream": True})) as waiting:
        rig.puppet.tokenizer = tokenizer
        rig.puppet.roster = Roster(rig.puppet.roster.members, tokenizer.vocabulary, 999)
        await rig.store.rosters.add_tokenizer(tokenizer.fingerprint, tokenizer.to_bytes())
        await rig.store.rosters.add(rig.puppet.roster)
        rig.puppet.report([])
    async with await waiting:
        session = await rig.store.sessions.get((await user.get("/v1/sessions"))["data"][0]["id"])
    assert session.roster == rig.puppet.roster.id
    assert [(turn.role, turn.content) for turn in session.messages] == [("user", "The Licensee")]


async def test_a_roster_with_a_chat_template_gets_the_roles(
    rig: Rig, client: openai.AsyncOpenAI, tmp_path: Path
) -> None:
    add_conventions(save_tokenizer(tmp_path / "instruct"))
    rig.puppet.tokenizer = tokenizer = load_tokenizer(tmp_path / "instruct")
    rig.puppet.roster = Roster(rig.puppet.roster.members, tokenizer.vocabulary, 999)
    await rig.store.rosters.add_tokenizer(tokenizer.fingerprint, tokenizer.to_bytes())
    await rig.store.rosters.add(rig.puppet.roster)
    rig.puppet.report([])

    templated = COMPLETION | {"prompt": "<role>user\nDraft.<end>\n<role>assistant\n"}
    assert (
        "<role>" in (await rig.user.call("POST", "/v1/completions", 400, json=templated))["error"]["message"]
    )

    async def turns(session: str) -> list[tuple[str, str]]:
        return [(turn.role, turn.content) for turn in (await rig.store.sessions.get(session)).messages]

    messages = [{"role": "developer", "content": "Be brief."}, {"role": "user", "content": "Draft."}]
    async with await client.chat.completions.create(model="enbanc", messages=messages, stream=True):
        first = await rig.puppet.next_session()
        await rig.puppet.commit(first, tokenizer.encode("Pay.")[len(tokenizer.encode("")) :])
    assert await turns(first) == [("system", "Be brief."), ("user", "Draft.")]
    second = await client.responses.create(
        model="enbanc", previous_response_id=first, instructions="Be full.", input="More.", background=True
    )
    said = [
        ("system", "Be full."),
        ("system", "Be brief."),
        ("user", "Draft."),
        ("assistant", "Pay."),
        ("user", "More."),
    ]
    assert await turns(second.id) == said


async def test_waiting_for_whole_answers_holds_up_none_of_her_other_requests(
    rig: Rig, client: openai.AsyncOpenAI
) -> None:
    count = shares.TURNS + 1
    asking = asyncio.gather(
        *(client.chat.completions.create(**CHAT, max_tokens=1) for _ in range(count)),
        *(client.responses.create(model="enbanc", input="The", max_output_tokens=1) for _ in range(count)),
    )
    for session in [await rig.puppet.next_session() for _ in range(2 * count)]:
        await rig.puppet.commit(session, [500])
    assert len({answer.id for answer in await asking}) == 2 * count
