"""A long contract at the gateway, with the real model."""

import asyncio
import io
import json
import threading
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import docx
import pytest

from enbanc.gateway.masking import detector
from enbanc.lab.study.masking import score
from enbanc.masking.detect import recogniser
from enbanc.masking.detect.finding import find
from tests.gateway.masking.office import in_threads
from tests.gateway.rig import Client, Rig, Stream, until

pytestmark = pytest.mark.heavy
CLAUSE = (
    "{}. Quillon shall keep the Confidential Information safe from any cook, and shall give it back to the "
    "Customer when this Agreement ends.\n\n"
)
CONTRACT = "Quillon Widgets Ltd agrees with Ms Grace Cook, as in cook_notes.txt:\n\n" + "".join(
    map(CLAUSE.format, range(1, 61))
)


class Searches(list[str]):
    """The passages that were searched. One that says "hold on" waits for `free`."""

    def __init__(self) -> None:
        self.free = threading.Event()

    def __call__(self, some: list[tuple[str, Any]], model: recogniser.Recogniser) -> Any:
        self.extend(passage for passage, _ in some)
        if any("hold on" in passage for passage, _ in some):
            self.free.wait()
        return find(some, model)


@pytest.fixture
def searches(monkeypatch: pytest.MonkeyPatch) -> Iterator[Searches]:
    """Ask for it before the rig. Searches run in threads, where they can be watched."""
    in_threads(monkeypatch, recogniser.load(), most=3)
    monkeypatch.setattr(detector, "find", searches := Searches())
    yield searches
    searches.free.set()


async def preview(user: Client, prompt: str, **fields: Any) -> str:
    return (await user.call("POST", "/v1/masks", json={"prompt": prompt, **fields}))["prompt"]


async def test_a_contract_is_searched_once_for_each_user_until_she_deletes(
    searches: Searches, rig: Rig
) -> None:
    draft = await rig.user.create(CONTRACT + "Add a cap.", mask=True, matter="m")
    sent = (await rig.user.get(f"/v1/sessions/{draft}"))["masking"]["prompt"].removesuffix("Add a cap.")
    assert "Quillon" not in sent and "any cook" in sent
    searches.clear()
    words = "Now let QUILLON WIDGETS LIMITED, or Party 1, end it."
    for fields in {}, {"matter": "m"}, {"mask_like": draft}:
        text = await preview(rig.user, CONTRACT + words, **fields)
        assert text == sent + "Now let [PARTY 1], or [Name 1], end it."
    edited = CLAUSE.format(40).replace("safe from", "safe from Mr Okonkwo and")
    assert "Okonkwo" not in await preview(rig.user, CONTRACT.replace(CLAUSE.format(40), edited) + words)
    assert searches == [words, edited]
    await preview(await rig.client("Grace"), CONTRACT)
    assert searches.count(CLAUSE.format(30)) == 1
    await rig.user.call("DELETE", f"/v1/sessions/{draft}")
    await preview(rig.user, CONTRACT)
    assert searches.count(CLAUSE.format(30)) == 2


async def test_two_previews_of_one_text_at_once_search_it_once(searches: Searches, rig: Rig) -> None:
    first, second = await asyncio.gather(preview(rig.user, CONTRACT), preview(rig.user, CONTRACT))
    assert first == second and searches.count(CLAUSE.format(30)) == 1


async def test_long_searches_tell_their_progress_and_hold_up_no_short_one(
    searches: Searches, rig: Rig
) -> None:
    body = {"prompt": CONTRACT + "Now hold on."}
    refused = {
        "prompt": CONTRACT + "-" * 3000 + " hold on.",
        "mask": {"hide": ["-" * n for n in range(1, 201)]},
    }
    grace, accept = await rig.client("Grace"), {"Accept": "text/event-stream"}
    async with (
        rig.user.request("POST", "/v1/masks", accept, json=body) as first,
        grace.request("POST", "/v1/masks", accept, json=refused) as second,
    ):
        await until(lambda: sum("hold on" in each for each in searches) == 2)
        while not (progress := await Stream(first).next()).data["searched"]:
            pass
        assert progress.data["searched"] < progress.data["length"] == len(body["prompt"])
        async with asyncio.timeout(60):
            assert await preview(await rig.client("Ida"), "Pay Mr John Roe") == "Pay Mr [Person 1]"
        searches.free.set()
        done, failed = [(await Stream(each).rest())[-1] for each in (first, second)]
    assert (done.name, done.data) == ("preview", await rig.user.call("POST", "/v1/masks", json=body))
    assert (failed.name, failed.data["error"]["param"]) == ("error", "mask")


async def test_a_word_file_of_128000_tokens_opens(rig: Rig) -> None:
    clause = CLAUSE.format(1).strip()
    body = f"<w:body>{f'<w:p><w:r><w:t>{clause}</w:t></w:r></w:p>' * 5000}".encode()
    docx.Document().save(empty := io.BytesIO())
    with zipfile.ZipFile(empty) as source, zipfile.ZipFile(file := io.BytesIO(), "w") as to:
        for name in source.namelist():
            to.writestr(name, source.read(name).replace(b"<w:body>", body), zipfile.ZIP_DEFLATED)
    text = (await rig.user.call("POST", "/v1/documents/text", data=file.getvalue()))["text"]
    assert text.split("\n\n") == [clause] * 5000 and len(rig.spell(text)) > 128_000


async def test_names_far_into_a_contract_are_found_from_excerpts() -> None:
    lines = (Path(__file__).parent / "passages/tuning.jsonl").read_bytes().splitlines()[::2]
    scores = await score(list(map(json.loads, lines)), after=CONTRACT)
    assert min(part / whole for part, whole in map(scores.get, ("name", "address", "identifier"))) > 0.97
