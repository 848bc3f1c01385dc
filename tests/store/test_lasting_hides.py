"""A Hide belongs to its matter, or to "no matter", until she releases it or erases those choices."""

import asyncio
from typing import Any

import pytest

from enbanc.gateway.masking import choices
from enbanc.gateway.reading import retention
from tests.gateway.batches.desk import line
from tests.gateway.masking.office import Office
from tests.store.test_hidden_names import ELK, FULL, NAME, held_up, office, one_database  # noqa: F401
from tests.store.test_terms import is_all_erased

HIDE, MASKED = {"hide": ["elk"]}, "The [Name 1] deal"
# ruff: noqa: F811


@pytest.mark.parametrize("matter", ["", "Sale"])
@pytest.mark.parametrize("way", ["draft", "prefill", "line", "failed line"])
async def test_no_deletion_or_expiry_ends_a_hide(office: Office, way: str, matter: str) -> None:
    store, fields = office.rig.store, {"matter": matter, "mask": HIDE}
    if "line" in way:
        batch = await office.run([line("a", **fields, temperature=9 if way == "failed line" else 1)])
        for file in batch.input_file_id, batch.output_file_id or batch.error_file_id:
            await office.user.call("DELETE", f"/v1/files/{file}")
    else:
        await office.delete(await (office.user.create if way == "draft" else office.prefill)(ELK, **fields))
    await retention.save(store, retention.Retention(1), "a day")
    await store.uptime.advance(2 * 24 * 60)
    await retention.expire(store)
    assert await store.database.read("SELECT id FROM sessions") == []
    office.user.url = await office.rig.gateway()
    assert [await office.sent(ELK, matter=matter, mask=each) for each in (None, True, False)] == [
        MASKED,
        MASKED,
        ELK,
    ]
    assert await office.sent(ELK, matter="Lease", mask=True) == ELK
    await office.erase(matter)
    assert await office.sent(ELK, matter=matter, mask=True) == ELK
    assert await is_all_erased(store)


@one_database
async def test_a_hide_with_no_matter_leaves_her_other_requests_as_they_were(office: Office) -> None:
    await office.user.create(mask=HIDE)
    assert await office.sent(FULL) == FULL
    assert await office.sent(f"{FULL}. {ELK}") == f"[Party 1] is insolvent. {MASKED}"
    unrelated = await office.user.get(f"/v1/sessions/{await office.user.create(FULL, mask=True)}")
    assert unrelated["masking"]["terms"] == {"hide": [], "release": []}
    for text, status in (FULL, 201), (ELK, 400):
        tokens = office.rig.puppet.tokenizer.encode(text)
        await office.user.call("POST", "/v1/sessions", status, json={"prompt": tokens})


@one_database
async def test_a_release_with_no_matter_frees_no_name_in_an_unrelated_draft(office: Office) -> None:
    releasing = await office.user.create(FULL, mask={"release": [NAME]})
    assert await office.sent(FULL, parent=releasing) == FULL
    assert await office.sent(FULL, mask=True) == "[Party 1] is insolvent"
    assert await is_all_erased(office.rig.store)


async def test_a_release_goes_with_its_matters_last_draft_and_a_hide_does_not(office: Office) -> None:
    first = await office.user.create(FULL, matter="Sale", mask=HIDE | {"release": [NAME]})
    await office.delete(first)
    assert await office.sent(f"{NAME}. {ELK}", matter="Sale") == f"[Party 1]. {MASKED}"


async def test_a_plain_request_that_her_first_hide_overtakes_is_masked(office: Office) -> None:
    async with held_up(office, office.user.create(ELK)) as request:
        await office.user.create(mask=HIDE)
    assert await office.got(await request) == MASKED


async def test_plain_requests_that_race_a_hide_are_masked_or_withdrawn(office: Office) -> None:
    other = await office.rig.client("Ada", await office.rig.gateway())
    for turn in range(12):
        text = f"The elk{'s' * turn}x deal"
        hiding = office.user.create(mask={"hide": [text.split()[1]]})
        first, _, last = await asyncio.gather(other.create(text), hiding, other.create(text))
        for session in first, last:
            assert await office.got(session) == MASKED or await office.failed(session) == [True]


@one_database
async def test_an_erasure_spares_other_matters_and_later_hides(office: Office) -> None:
    user, grace = office.user, await office.rig.client("Grace")

    async def hidden(matter: str, who: Any = user) -> list[str]:
        return (await who.get("/v1/choices", matter=matter))["hide"]

    for who, matter in (user, "Sale"), (user, ""), (grace, "Sale"):
        await who.create(matter=matter, mask=HIDE | {"release": ["kite"]})
    chosen = await user.get("/v1/choices", matter="SALE")
    assert (chosen["hide"], chosen["release"]) == (["elk"], ["kite"])
    await user.create(matter="Sale", mask={"hide": ["heron"]})
    for _ in range(2):
        await user.call("DELETE", "/v1/choices", params={"matter": "sale", "seen": chosen["version"]})
    assert [await hidden("Sale"), await hidden(""), await hidden("Sale", grace)] == [
        ["heron"],
        ["elk"],
        ["elk"],
    ]
    for query in "", "all=0", "matter=Sale&all=1", "matter=Sale&seen=99", f"matter=Sale&seen={2**40}":
        await user.call("DELETE", f"/v1/choices?{query}", 400)
    await user.call("DELETE", "/v1/choices?all=1")
    assert [await hidden("Sale"), await hidden(""), await hidden("Sale", grace)] == [[], [], ["elk"]]
    path = f"/v1/admin/users/{(await grace.get('/v1/me'))['id']}/choices"
    await user.call("DELETE", path, 403)
    await office.rig.admin.call("DELETE", "/v1/admin/users/0000/choices", 404)
    await office.rig.admin.call("DELETE", path)
    assert await is_all_erased(office.rig.store)


@one_database
async def test_too_many_hides_with_no_matter_are_refused_and_none_is_lost(
    office: Office, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(choices, "MOST_WITH_NO_MATTER", 600)
    for word in "ab":
        await office.user.create(mask={"hide": [f"{word}{n}" for n in range(299)] + ["elk"]})
    body = {"prompt": ELK, "mask": {"hide": ["kite", "heron"]}}
    assert (
        "erase those" in (await office.user.call("POST", "/v1/sessions", 400, json=body))["error"]["message"]
    )
    assert await office.sent(ELK) == MASKED
