"""The operator's commands, against a running gateway."""

import asyncio
import csv
import io
import time
from pathlib import Path

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from enbanc.cli.main import build
from enbanc.gateway.reading import retention
from enbanc.models.card import load_tokenizer
from enbanc.wire.feed import Audit, AuditResult
from tests.gateway.rig import Client, Rig, until
from tests.models.tiny import byte_level_tokenizer


async def enbanc(rig: Rig, *arguments: str, status: int = 0, answer: str | None = None) -> str:
    """What the command printed: its output, or its errors if it fails."""
    connection = {"ENBANC_URL": rig.url, "ENBANC_KEY": rig.admin.key}
    result = await asyncio.to_thread(
        CliRunner().invoke, build(arguments[0]), arguments, answer, connection, False
    )
    assert result.exit_code == status, result.output
    return result.output if status else result.stdout


async def test_users_are_created_listed_and_revoked(rig: Rig) -> None:
    first, second = [
        Client(rig.http, rig.url, (await enbanc(rig, "users", *command)).strip())
        for command in (("add", "Zoë [b]", "--firm", "firm-01"), ("key", "Zoë [b]"))
    ]
    session = await first.create()
    listing = await enbanc(rig, "users", "list", "--firm", "firm-01")
    rows = listing.splitlines()[1:]
    assert len(rows) == listing.count("Zoë [b]") == 2
    assert first.key not in listing
    await enbanc(rig, "users", "revoke", rows[0].split()[4])
    await first.get("/v1/me", 401)
    await second.get(f"/v1/sessions/{session}")
    await enbanc(rig, "users", "revoke", "Zoë [b]")
    await second.get("/v1/me", 401)
    assert "no user or key" in await enbanc(rig, "users", "revoke", "Nobody", status=1)


async def test_a_namesake_in_the_same_firm_does_not_get_the_others_sessions(rig: Rig) -> None:
    smith = {"name": "John Smith", "firm": "firm-01"}
    made = [await rig.admin.call("POST", "/v1/admin/users", 201, json=smith) for _ in range(2)]
    elder, younger = (Client(rig.http, rig.url, user["key"]) for user in made)
    await younger.get(f"/v1/sessions/{await elder.create()}", 404)
    assert (await younger.get("/v1/sessions"))["data"] == []
    assert "several users" in await enbanc(rig, "users", "key", "John Smith", status=1)
    assert "no user" in await enbanc(rig, "users", "key", "operator", status=1)


async def test_the_last_admin_key_stays_until_there_is_another(rig: Rig, tmp_path: Path) -> None:
    assert "no admin key" in await enbanc(rig, "users", "revoke", "operator", status=1)
    key = await enbanc(rig, "users", "admin", "--store", str(tmp_path / "store.db"))
    await enbanc(rig, "users", "revoke", "operator")
    assert (await Client(rig.http, rig.url, key.strip()).get("/v1/me"))["admin"]


async def test_a_spreadsheet_is_imported_once_and_only_if_all_of_it_is_right(
    rig: Rig, tmp_path: Path
) -> None:
    sheet = tmp_path / "people.csv"
    sheet.write_text("name,firm\nZoë,firm-01\n=1+1,\n", encoding="utf-8")
    assert "line 3" in await enbanc(rig, "users", "import", str(sheet), status=1)
    assert "Zoë" not in await enbanc(rig, "users", "list")
    sheet.write_text("name,firm\nZoë,firm-01\n=1+1,firm-02\n", encoding="utf-8")
    zoe, formula = csv.DictReader(
        io.StringIO((await enbanc(rig, "users", "import", str(sheet))).lstrip("\ufeff"))
    )
    assert (await Client(rig.http, rig.url, zoe["key"]).get("/v1/me"))["name"] == "Zoë"
    assert formula["name"] == "'=1+1"
    await enbanc(rig, "users", "revoke", "Zoë")
    assert len((await enbanc(rig, "users", "import", str(sheet))).splitlines()) == 1


async def test_an_import_tells_namesakes_from_spellings(rig: Rig, tmp_path: Path) -> None:
    async def created(*lines: str) -> list[tuple[str, str]]:
        (tmp_path / "a.csv").write_text("\n".join(["Name,Firm,E-mail", *lines]))
        printed = await enbanc(rig, "users", "import", str(tmp_path / "a.csv"))
        return [(row[0], row[-1]) for row in csv.reader(printed.splitlines()[1:])]

    smiths = "John Smith,a,john@a.test", "John Smith,a,smith@a.test", "JOHN SMITH,a,John@A.test"
    assert await created("Cy Tester,a", "CY TESTER,a", "Cy  Tester,a", *smiths) == [
        ("Cy Tester", ""),
        ("John Smith", "john@a.test"),
        ("John Smith", "smith@a.test"),
    ]
    again = await created("cy tester,A,cy@a.test", "Jack Smith,a,john@a.test", "John Smith,a,third@a.test")
    assert again == [("John Smith", "third@a.test")]
    assert await enbanc(rig, "users", "revoke", "smith@a.test") == "Keys revoked: 1\n"


async def test_a_roster_changes_only_to_models_that_are_offered(rig: Rig) -> None:
    async def seats() -> list[tuple]:
        return [(each.firm, each.weight, each.model) for each in (await rig.store.rosters.current()).members]

    assert "start its worker" in await enbanc(rig, "rosters", "add", "firm-09", status=1)
    assert "start its worker" in await enbanc(rig, "rosters", "roll-out", "firm-01", "typo", status=1)
    assert "above 0" in await enbanc(rig, "rosters", "weigh", "firm-01=nan", status=1)
    rig.puppet.offer({"firm-09": ["model-9"], "firm-01": ["model-1", "newer"]}, context=2048)
    await enbanc(rig, "rosters", "add", "firm-09", "--weight", "0.5")
    await enbanc(rig, "rosters", "roll-out", "firm-01")
    await enbanc(rig, "rosters", "weigh", "firm-02=7")
    await enbanc(rig, "rosters", "remove", "firm-00")
    assert await seats() == [("firm-01", 2, "newer"), ("firm-02", 7, "model-2"), ("firm-09", 0.5, "model-9")]
    assert (await rig.user.get("/v1/me"))["roster"]["context"] == 2048
    assert "not connected" in (await enbanc(rig, "rosters", "show")).splitlines()[2]
    stale = {"members": [{"firm": "firm-01"}], "replaces": rig.puppet.roster.id}
    await rig.admin.call("POST", "/v1/admin/rosters", 409, json=stale)
    await rig.admin.call("POST", "/v1/admin/rosters", 400, json={"members": [{"firm": "firm-01"}] * 2})
    rig.puppet.offer(
        {"firm-10": ["foreign"]}, vocabulary=replace(rig.puppet.roster.vocabulary, tokenizer="other")
    )
    assert "different tokenizers" in await enbanc(rig, "rosters", "add", "firm-10", status=1)


async def test_a_running_session_keeps_its_roster_until_that_is_retired(rig: Rig) -> None:
    old, session = rig.puppet.roster.id, await rig.user.create()
    assert "replace it first" in await enbanc(rig, "rosters", "retire", old, status=1)
    async with rig.user.stream(session) as stream:
        await enbanc(rig, "rosters", "remove", "firm-02")
        assert "draining" in await enbanc(rig, "rosters", "list")
        await rig.puppet.commit(session, [500])
        await enbanc(rig, "rosters", "retire", old)
        done = (await stream.rest())[-1].data
    assert (done["finish_reason"], done["count"]) == ("roster_retired", 1)
    assert (await rig.user.get(f"/v1/sessions/{session}"))["roster"] == old


async def test_a_tokenizer_is_checked_before_it_is_stored(rig: Rig, tmp_path: Path) -> None:
    file = tmp_path / "tokenizer"
    file.write_bytes(rig.puppet.tokenizer.to_bytes())
    assert rig.puppet.tokenizer.fingerprint in await enbanc(rig, "rosters", "tokenizer", str(file))
    file.write_bytes(b"something else")
    assert "tokenizer file" in await enbanc(rig, "rosters", "tokenizer", str(file), status=1)


async def test_a_hugging_face_tokenizer_is_stored_under_its_models_fingerprint(
    rig: Rig, tmp_path: Path
) -> None:
    assert "cannot load" in await enbanc(rig, "rosters", "tokenizer", str(tmp_path), status=1)
    (tmp_path / "config.json").write_text('{"eos_token_id": 0}')
    (tmp_path / "tokenizer.json").write_text(byte_level_tokenizer(), encoding="utf-8")
    await enbanc(rig, "rosters", "tokenizer", str(tmp_path))
    assert await rig.store.rosters.tokenizer(load_tokenizer(tmp_path).fingerprint)


async def test_an_audit_reports_the_coordinators_finding(rig: Rig) -> None:
    session = await rig.user.create()
    auditing = asyncio.create_task(enbanc(rig, "audit", session, status=3))
    await until(lambda: Audit(session) in rig.puppet.heard)
    rig.puppet.broadcast(AuditResult(session, "altered", "token 4 differs", 4))
    assert await auditing == "altered: token 4 differs\n"


async def test_deleting_ends_streams_and_leaves_only_a_tombstone(rig: Rig) -> None:
    session = await rig.user.create(matter="Acme")
    await enbanc(rig, "sessions", "delete", session, answer="n\n", status=1)
    async with rig.user.stream(session) as stream:
        await enbanc(rig, "sessions", "delete", session, "--yes")
        assert (await stream.rest())[-1].data["finish_reason"] == "cancelled"
    await rig.user.get(f"/v1/sessions/{session}", 404)
    assert (await rig.user.get("/v1/matters"))["data"] == []
    assert "tombstone" in await enbanc(rig, "audit", session, status=1)


async def test_retention_is_for_ever_until_set_and_spares_open_sessions(rig: Rig) -> None:
    ended, running = await rig.user.create(max_tokens=1), await rig.user.create()
    await rig.puppet.commit(ended, [500])
    await rig.store.uptime.advance(await rig.store.uptime.minutes() + 29 * 24 * 60 + 1)
    assert await retention.expire(rig.store) == 0
    await enbanc(rig, "sessions", "retention", "30", "--yes")
    assert (await rig.user.get("/v1/me"))["retention_days"] == 30
    assert await retention.expire(rig.store) == 0
    await rig.store.uptime.advance(await rig.store.uptime.minutes() + 24 * 60)
    assert await retention.expire(rig.store) == 1
    assert [session["id"] for session in (await rig.user.get("/v1/sessions"))["data"]] == [running]
    assert "for ever" in await enbanc(rig, "sessions", "retention", "forever")


async def test_a_date_that_is_wrong_by_years_deletes_nothing(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    await retention.save(rig.store, retention.Retention(1), "a change")
    await rig.store.uptime.advance(10_000_000)
    monkeypatch.setattr("time.time", lambda: 0.0)
    await rig.store.sessions.cancel(await rig.user.create())
    monkeypatch.setattr("time.time", lambda: 4e9)
    assert await retention.expire(rig.store) == 0


async def test_gateways_count_each_minute_once(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(retention, "_MINUTE_S", 0.1)
    began, first = time.monotonic(), await rig.store.uptime.minutes()
    for _ in range(3):
        await rig.gateway()

    async def counted() -> bool:
        return await rig.store.uptime.minutes() >= first + 20

    await until(counted)
    assert time.monotonic() - began > 1.8


async def test_a_gateway_outlives_a_roster_whose_tokenizer_it_cannot_load(rig: Rig) -> None:
    """Another gateway may have adopted it, with a package that this one lacks."""
    old, session = rig.puppet.roster, await rig.user.create(max_tokens=1)
    await rig.store.rosters.add_tokenizer("foreign", b"{}")
    await rig.store.rosters.add(replace(old, vocabulary=replace(old.vocabulary, tokenizer="foreign")))
    refusal = await rig.user.call("POST", "/v1/sessions", 503, json={"prompt": "The"})
    assert refusal["error"]["code"] == "tokenizer_unusable"
    await asyncio.sleep(0.6)  # The gateway looks the current roster up by itself, too.
    await rig.puppet.commit(session, [500])
    assert (await rig.user.get(f"/v1/sessions/{session}"))["tokens"] == [500]


async def test_a_firm_that_returns_has_its_last_weight_unless_another_is_given(rig: Rig) -> None:
    async def weights_after(*command: str) -> dict[str, float]:
        await enbanc(rig, "rosters", *command)
        return {member.firm: member.weight for member in (await rig.store.rosters.current()).members}

    async def offered() -> bool:
        return bool((await rig.admin.get("/v1/admin/rosters"))["offers"])

    rig.puppet.offer({"firm-02": ["model-2"], "firm-03": ["model-3"]})
    await until(offered)
    await weights_after("weigh", "firm-02=7")
    await weights_after("weigh", "firm-02=3")  # The first roster again, so not the newest.
    await weights_after("remove", "firm-02")
    assert await weights_after("add", "firm-02", "firm-03") == {
        "firm-00": 1,
        "firm-01": 2,
        "firm-02": 3,
        "firm-03": 1,
    }
    await weights_after("remove", "firm-02")
    assert (await weights_after("add", "firm-02", "--weight", "1"))["firm-02"] == 1


async def test_the_seats_of_a_retired_roster_can_return_under_a_new_id(rig: Rig) -> None:
    first = rig.puppet.roster
    await enbanc(rig, "rosters", "weigh", "firm-01=9")
    await enbanc(rig, "rosters", "retire", first.id)
    await enbanc(rig, "rosters", "weigh", f"firm-01={first.members[1].weight}")
    current = await rig.store.rosters.current()
    assert (current.members, current.edition) == (first.members, 1)
    assert current.id != first.id


@pytest.mark.parametrize("scores", ["", "other"])
async def test_another_fingerprint_for_the_same_weights_is_seated_only_by_name(rig: Rig, scores: str) -> None:
    rig.puppet.offer({"firm-01": ["narrow", "model-1"]})
    present, former = offers = rig.puppet.servers[0].offers
    offers[:] = replace(present, probe=former.probe + scores), replace(former, successor="narrow")
    rig.puppet.report([])

    async def offered() -> bool:
        return (await rig.admin.get("/v1/admin/rosters"))["offers"] == {"firm-01": ["model-1"]}

    await until(offered)
    assert "offers no other model" in await enbanc(rig, "rosters", "roll-out", "firm-01", status=1)
    assert "has model narrow" in await enbanc(rig, "rosters", "roll-out", "firm-01", "narrow")
    assert "has model model-1" in await enbanc(rig, "rosters", "roll-out", "firm-01", "model-1")


async def test_a_roll_out_that_would_shrink_a_firm_needs_the_operators_word(rig: Rig) -> None:
    rig.puppet.offer({"firm-01": ["model-1", "some", "all"]})
    [first] = rig.puppet.servers
    rig.puppet.servers.append(replace(first, server=1, offers=first.offers[::2]))
    rig.puppet.report([])

    async def offered() -> bool:
        firms = (await rig.admin.get("/v1/admin/status"))["firms"]
        return any(len(firm["servers"]) == 2 for firm in firms)

    await until(offered)
    assert "has model all" in await enbanc(rig, "rosters", "roll-out", "firm-01", "all")
    refusal = " ".join((await enbanc(rig, "rosters", "roll-out", "firm-01", "some", status=1)).split())
    assert "from 2 servers to 1" in refusal and "not yet on firm-01/1" in refusal
    assert "has model some" in await enbanc(rig, "rosters", "roll-out", "firm-01", "some", "--shrink")
    await enbanc(rig, "rosters", "weigh", "firm-01=7")


async def test_a_model_whose_scores_follow_the_processor_gets_no_new_seat(rig: Rig) -> None:
    rig.puppet.offer({"firm-01": ["model-1"]})
    offers = rig.puppet.servers[0].offers
    offers[:] = [
        replace(offer, unportable="merge it") for offer in (*offers, replace(offers[0], model="new"))
    ]
    rig.puppet.report([])

    async def offered() -> bool:
        return (await rig.admin.get("/v1/admin/rosters"))["offers"] == {"firm-01": ["model-1", "new"]}

    await until(offered)
    assert "merge it" in await enbanc(rig, "rosters", "roll-out", "firm-01", status=1)
    await enbanc(rig, "rosters", "weigh", "firm-01=7")


async def test_a_model_goes_by_its_former_fingerprint_only_if_a_roster_has_that(rig: Rig) -> None:
    rig.puppet.offer({"firm-01": ["present", "model-1", "newer", "newer's former"]})
    present, former, newer, unused = (offers := rig.puppet.servers[0].offers)
    offers[:] = present, replace(former, successor="present"), newer, replace(unused, successor="newer")
    rig.puppet.report([])

    async def offered() -> bool:
        return (await rig.admin.get("/v1/admin/rosters"))["offers"] == {"firm-01": ["model-1", "newer"]}

    await until(offered)
    assert "has model newer" in await enbanc(rig, "rosters", "roll-out", "firm-01")
    assert "name it: model-1" in await enbanc(rig, "rosters", "roll-out", "firm-01", status=1)
