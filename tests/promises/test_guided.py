"""Guided output on a real cluster: it fits, it is the reference's, and it outlives crashes."""

import asyncio
import csv
import itertools
import json
import re
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Literal

import jsonschema
import openai
import pydantic
import pytest

from enbanc.client import Client
from enbanc.domain.settings import Reconstruction
from enbanc.domain.tools import Call
from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.conditions import Conditions, Firm
from tests.models.tiny import add_conventions, save_tiny
from tests.promises.witness import Witness, reference, request, until

SHORT = Annotated[str, pydantic.Field(max_length=30)]


class Finding(pydantic.BaseModel):
    party: SHORT
    risk: Literal["low", "high"]
    days: Annotated[int, pydantic.Field(ge=1, le=90)] | None
    quotes: Annotated[list[SHORT], pydantic.Field(max_length=2)]


SCHEMA = Finding.model_json_schema()
PATTERN = r"Pay within [0-9]{1,2} days to [A-Z][a-z]{3,9}\."
_is_a_call = Call("note", "{}").written().__eq__
KINDS = [
    ({"structured_outputs": {"json": SCHEMA}}, Finding.model_validate_json),
    ({"structured_outputs": {"regex": PATTERN}}, re.compile(PATTERN).fullmatch),
    ({"structured_outputs": {"choice": ["payment", "liability"]}}, {"payment", "liability"}.__contains__),
    ({"response_format": {"type": "json_object"}}, lambda text: isinstance(json.loads(text), dict)),
    ({"tools": [{"type": "function", "function": {"name": "note"}}], "tool_choice": "required"}, _is_a_call),
    ({"bad_words": ["the", "of"]}, lambda text: not re.search(r"(?i)\b(the|of)\b", text)),
]


async def test_each_kind_of_constraint_gives_the_references_text(shared_cluster: Cluster) -> None:
    cases = list(itertools.product(KINDS, Reconstruction, [{}, {"top_p": 0.8, "presence_penalty": 0.5}]))
    bodies = [
        request(number, max_tokens=100, ignore_eos=False, reconstruction=mode, k=8, **asked, **more)
        for number, ((asked, _), mode, more) in enumerate(cases)
    ]
    bodies[0]["prompt"] += " "
    async with Witness(shared_cluster) as user:
        await user.assert_right(transcripts := await user.write(bodies))
        views = [await user.session(transcript) for transcript in transcripts]
    for ((asked, fits), _, _), view in zip(cases, views, strict=True):
        assert view["finish_reason"] == "stop" or "structured_outputs" not in asked
        assert (
            fits(view["text"])
            if view["finish_reason"] == "stop" or "bad_words" in asked
            else view["count"] == 100
        )


@pytest.mark.filterwarnings("ignore:.*deprecated")
def test_a_stock_client_gets_a_typed_object_on_every_route(shared_cluster: Cluster) -> None:
    asked, messages = {"model": "enbanc"}, [{"role": "user", "content": "Review the payment clause."}]
    with openai.OpenAI(
        base_url=f"{shared_cluster.url}/v1", api_key=shared_cluster.manifest.user_key
    ) as client:
        chat = {**asked, "messages": messages, "response_format": Finding, "seed": 1}
        finding = client.chat.completions.parse(**chat).choices[0].message.parsed
        with client.chat.completions.stream(**chat) as stream:
            assert stream.get_final_completion().choices[0].message.parsed == finding
        response = client.responses.parse(
            **asked, input=messages, text_format=Finding, extra_body={"seed": 1}
        )
        assert response.output_parsed == finding
        with pytest.raises(openai.LengthFinishReasonError):
            client.chat.completions.parse(**chat, max_tokens=9)
        tool = openai.pydantic_function_tool(Finding)
        [choice] = client.chat.completions.parse(
            **asked, messages=messages, tools=[tool], tool_choice="required"
        ).choices
        assert isinstance(choice.message.tool_calls[0].function.parsed_arguments, Finding)
        labels = client.completions.create(**asked, prompt="It is about", n=3, extra_body=KINDS[2][0])
        assert all(KINDS[2][1](each.text) for each in labels.choices)


def test_the_commands_take_a_schema(shared_cluster: Cluster, tmp_path: Path) -> None:
    def run(*arguments: object) -> str:
        options = "--dir", shared_cluster.directory, "--schema", tmp_path / "schema.json", "--seed", "4"
        command = [sys.executable, "-m", "enbanc", *map(str, (*arguments, *options))]
        return subprocess.run(command, capture_output=True, check=True, text=True).stdout

    (tmp_path / "schema.json").write_text(json.dumps(SCHEMA), encoding="utf-16")
    (tmp_path / "prompts.csv").write_text("prompt\nThe Licensee\n")
    finding = Finding.model_validate_json(run("generate", "The Licensee", "--bad-word", "the"))
    run("batch", tmp_path / "prompts.csv", "-o", tmp_path / "out.jsonl", "--bad-word", "the")
    [choice] = json.loads((tmp_path / "out.jsonl").read_text())["response"]["body"]["choices"]
    assert Finding.model_validate_json(choice["text"]) == finding
    sheets = []
    for most in "512", "5":
        run(
            "batch",
            tmp_path / "prompts.csv",
            "-o",
            tmp_path / f"{most}.csv",
            "--bad-word",
            "the",
            "--max-tokens",
            most,
        )
        sheets += csv.DictReader((tmp_path / f"{most}.csv").read_text(encoding="utf-8-sig").splitlines(True))
    whole, cut = sheets
    assert list(whole) == ["id", "prompt", *Finding.model_fields, "text", "remark", "session"]
    assert (whole["risk"], json.loads(whole["quotes"]), whole["text"]) == (finding.risk, finding.quotes, "")
    assert (cut["risk"], cut["remark"], choice["text"].startswith(cut["text"] or "?")) == (
        "",
        "cut off",
        True,
    )


def test_a_masked_session_is_replayed_from_its_own_automaton(shared_cluster: Cluster) -> None:
    name = 'Quillon "Q" Ltd'
    schema = {
        "type": "object",
        "properties": {"party": {"const": name}, "why": SCHEMA["properties"]["party"]},
    }
    outputs = {"json": schema | {"required": ["party", "why"]}}
    client = Client(shared_cluster.url, shared_cluster.manifest.user_key)
    session = client.generate(
        f"{name} pays", structured_outputs=outputs, mask={"hide": [name]}, matter="guided"
    )
    jsonschema.validate(json.loads(session.text), outputs["json"])
    shown = json.loads(
        fetch(f"{shared_cluster.url}/v1/sessions/{session.id}", shared_cluster.manifest.user_key)
    )
    body = {name: shown[name] for name in ("seed", "structured_outputs", "automaton")}
    [again] = reference(shared_cluster.directory, [body | {"prompt": session.masking.prompt}])
    assert again["tokens"] == session.tokens
    assert "Quillon" not in again["text"]


@pytest.mark.heavy
async def test_guided_sessions_keep_their_text_through_crashes_and_an_audit(
    start_cluster: Callable[..., Cluster],
) -> None:
    many = {"type": "array", "minItems": 40, "maxItems": 40, "items": SCHEMA}
    bodies = [
        request(
            number, max_tokens=3000, ignore_eos=False, reconstruction=mode, structured_outputs={"json": many}
        )
        for number, mode in enumerate(Reconstruction)
    ]
    cluster = start_cluster(Conditions((Firm(weight=1), Firm(weight=2), Firm(weight=7.3, pass_ms=30))))
    async with Witness(cluster) as user:
        transcripts = await user.begin([*bodies, request(9, max_tokens=900, bad_words=["the"])])
        for node in "coordinator-0", "firm-01/0":
            counts = [len(transcript.tokens) for transcript in transcripts]
            await until(
                lambda then=counts: all(len(x.tokens) > y for x, y in zip(transcripts, then, strict=True))
            )
            assert not any(transcript.done for transcript in transcripts)
            await asyncio.to_thread(cluster.kill, node)
        await user.finish()
        await user.assert_right(transcripts)
    for transcript in transcripts[:3]:
        jsonschema.validate(json.loads(transcript.text), many)
    audit = f"{cluster.url}/v1/admin/sessions/{(await asyncio.to_thread(_short, cluster))}/audit"
    assert (
        json.loads(await asyncio.to_thread(fetch, audit, cluster.manifest.admin_key, b"{}"))["verdict"]
        == "verified"
    )


def _short(cluster: Cluster) -> str:
    """An audit takes a round for each token."""
    client = Client(cluster.url, cluster.manifest.user_key)
    return client.generate(
        "The Licensee", structured_outputs={"json": SCHEMA}, reconstruction="uniform", k=4
    ).id


@pytest.mark.heavy
async def test_real_networks_with_other_end_tokens_than_the_rosters_give_the_references_text(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    pytest.importorskip("torch")
    flags = []
    for firm, ends in enumerate([(0, 1), (0, 1, 300)]):  # The second's own tokenizer has no bytes for 300.
        save_tiny(tmp_path / str(firm), seed=firm)
        add_conventions(tmp_path / str(firm), ends=ends)
        flags += ["--model", str(tmp_path / str(firm))]
    messages = [{"role": "user", "content": "Review the clause."}]
    bodies = [
        {"messages": messages, "seed": seed, "max_tokens": 150, "top_p": 1 - seed % 2 / 5, **asked}
        for seed, (asked, _) in enumerate(KINDS)
    ]
    async with Witness(start_cluster(Conditions((Firm(weight=3), Firm())), *flags)) as user:
        await user.assert_right(transcripts := await user.write(bodies))
    assert all(fits(each.text) for (_, fits), each in zip(KINDS[:3], transcripts, strict=False))
