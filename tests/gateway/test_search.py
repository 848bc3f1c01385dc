"""Searching one's own history."""

import unicodedata

import pytest
from msgspec.structs import replace

from enbanc.config import GatewayConfig
from enbanc.domain.layouts import LAYOUTS, lay_out
from enbanc.domain.search import Match, distinct_words, first_match, query_words
from enbanc.domain.turn import Turn
from enbanc.gateway.context import Gateway
from enbanc.store import Unavailable
from enbanc.store.migrations import strokes
from tests.gateway.rig import Rig
from tests.store.samples import request


async def index(rig: Rig) -> None:
    await Gateway(GatewayConfig(store="given"), rig.store).history.index_unread()
    assert await rig.store.search.unread(None, 1) == []


@pytest.mark.parametrize("indexed", [False, True])
async def test_a_search_finds_what_a_reader_would(rig: Rig, indexed: bool) -> None:
    user, roster = (await rig.user.get("/v1/me"))["id"], rig.puppet.roster
    # Stored directly, as sessions were before prompts were tidied.
    text = unicodedata.normalize(
        "NFD", "The Supplier’s STRASSE lease, 100% war\u00adranted by Müller 株式会社"
    )
    untidy, _ = await rig.store.sessions.create(
        request(user=user, roster=roster.id, prompt_text=text, matter="Énergie")
    )
    lease, split, retired = (
        untidy.id,
        await rig.user.create("A loan of 1000 to the License"),
        await rig.user.create("A will"),
    )
    await (await rig.client("Grace")).create("The Supplier's loan")
    await rig.puppet.commit(
        split, [*map(rig.puppet.tokenizer.pieces.index, (b"e", b"'", b"s")), *rig.spell("heirs")]
    )
    await rig.puppet.commit(retired, rig.spell("bequeaths it"))
    await rig.store.rosters.add(replace(roster, context=4096))
    await rig.store.rosters.retire(roster.id)
    if indexed:
        await index(rig)
    for query, expected in {
        "supplier's": [lease],
        "Licensee’s": [split],
        "Müller straße éNERGIE": [lease],
        "muller": [lease],
        "warranted": [lease],
        "hei\u00adrs,": [split],
        '"bequeaths."': [retired],
        "会社": [lease],
        "100": [split, lease],
        "100%": [lease],
        "1_0": [],
        "lease loan": [],
        "' OR 1=1 ! \\ {batch} $1": [],
    }.items():
        assert [each["id"] for each in (await rig.user.get("/v1/sessions", q=query))["data"]] == expected, (
            query
        )
    [found] = (await rig.user.get("/v1/sessions", q="licensee"))["data"]
    assert found["match"] == {"before": "A loan of 1000 to the ", "text": "Licensee", "after": "'s heirs"}
    assert (await rig.user.get("/v1/sessions", q="energie"))["data"][0]["match"] is None


@pytest.mark.parametrize("query", ["", "odd"])
async def test_pages_have_no_gap_and_no_repeat(rig: Rig, query: str) -> None:
    made = [await rig.user.create("An odd one" if n % 2 else "An even one") for n in range(70)]
    for session in made[:50]:
        await rig.store.sessions.cancel(session)
    await index(rig)
    page, seen = await rig.user.get("/v1/sessions", q=query, limit=31), []
    while seen.extend(each["id"] for each in page["data"]) or page["next"]:
        page = await rig.user.get("/v1/sessions", q=query, limit=31, before=page["next"])
    assert seen == made[:: -2 if query else -1]


@pytest.mark.parametrize(
    ("text", "query", "match"),
    [
        ("ﬁrst Straße in\u00adde\u00admnity.", "INDEMN", Match("ﬁrst Straße ", "in\u00adde\u00admn", "ity.")),
        ("a Cafe\u0301 bar", "café", Match("a ", "Cafe\u0301", " bar")),
        ("x" * 99 + "㍿y", "会", Match("x" * 80, "㍿", "y")),
        ("a loan", "lease", None),
        ("A contract. An Act of God.", "act of god", Match("A contract. An ", "Act of God", ".")),
        ("A release of a lease, in time", "in lease", Match("A release of a ", "lease", ", in time")),
    ],
)
def test_a_match_shows_the_text_as_it_was_written(text: str, query: str, match: Match | None) -> None:
    assert first_match([text], query_words(query)) == match


@pytest.mark.parametrize("indexed", [False, True])
async def test_marks_around_a_word_and_strokes_through_a_letter_make_no_difference(
    rig: Rig, indexed: bool
) -> None:
    session = await rig.user.create("Søren Łukasiewicz pleads force majeure under 契約, at 15")
    await rig.user.call("POST", f"/v1/sessions/{session}/cancel")
    if indexed:
        await index(rig)
    for query in (
        "majeure—",
        "–majeure",
        "¿majeure?",
        "‹majeure›",
        "「契約」",
        "*majeure*",
        "Soren Lukasiewicz",
    ):
        assert [each["id"] for each in (await rig.user.get("/v1/sessions", q=query))["data"]] == [session]
    assert (await rig.user.get("/v1/sessions", q="15%"))["data"] == []


async def test_a_search_reads_the_messages_and_not_their_template(rig: Rig) -> None:
    user, text = (await rig.user.get("/v1/me"))["id"], "<role>user\nDraft a lease<role>assistant\n"
    new = request(user=user, roster=rig.puppet.roster.id, prompt_text=text)
    await rig.store.sessions.create(replace(new, messages=(Turn("user", "Draft a lease"),)))
    assert (await rig.user.get("/v1/sessions", q="assistant"))["data"] == []
    [found] = (await rig.user.get("/v1/sessions", q="lease"))["data"]
    assert (found["match"]["before"], found["match"]["after"].strip()) == ("Draft a ", "")


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("indexed_with_the_layout", [False, True])
async def test_a_search_does_not_read_a_layout(rig: Rig, layout: str, indexed_with_the_layout: bool) -> None:
    turns = tuple(lay_out(layout, "Rent is due", "Add interest"))
    new = request(user=(await rig.user.get("/v1/me"))["id"], roster=rig.puppet.roster.id)
    await rig.store.sessions.create(replace(new, messages=turns))
    if indexed_with_the_layout:
        words = distinct_words(" ".join(turn.content for turn in turns))
        await rig.store.database.write("UPDATE search_words SET words = $1, block = 0", words)
    for query, found in {"follow": 0, "give": 0, "revised": 0, "dueadd": 0, "rent interest": 1}.items():
        assert len((await rig.user.get("/v1/sessions", q=query))["data"]) == found, query


async def test_one_damaged_record_keeps_no_other_from_being_indexed_or_found(rig: Rig) -> None:
    damaged, sound = [await rig.user.create("A lease") for _ in range(2)]
    for session in (damaged, sound):
        await rig.user.call("POST", f"/v1/sessions/{session}/cancel")
    await rig.store.database.write("UPDATE sessions SET request = $2 WHERE id = $1", damaged, b"\xc1")
    await Gateway(GatewayConfig(store="given"), rig.store).history.index_unread()
    assert [each.session for each in await rig.store.search.unread(None, 9)] == [damaged]
    assert [each["id"] for each in (await rig.user.get("/v1/sessions", q="lease"))["data"]] == [sound]


async def test_words_that_were_indexed_with_their_strokes_are_read_again(rig: Rig) -> None:
    session = await rig.user.create("Søren")
    await rig.user.call("POST", f"/v1/sessions/{session}/cancel")
    await rig.store.database.write("UPDATE search_words SET words = 'søren', block = 0")
    await rig.store.database.define(strokes.STEPS)
    assert [each["id"] for each in (await rig.user.get("/v1/sessions", q="soren"))["data"]] == [session]


@pytest.mark.parametrize("query", ["", "Licensee"])
async def test_a_matter_is_found_by_the_label_that_started_it(rig: Rig, query: str) -> None:
    session = await rig.user.create(matter=" Sale ")
    await rig.user.create(matter="Lease")
    found = await rig.user.get("/v1/sessions", matter=" Sale ", q=query)
    assert [each["id"] for each in found["data"]] == [session]


@pytest.mark.parametrize("letter", ["株", "𠮷"])
async def test_the_longest_search_is_answered_in_any_script(rig: Rig, letter: str) -> None:
    assert (await rig.user.get("/v1/sessions", q=letter * 1000, matter=letter * 200))["data"] == []
    assert (await rig.user.get("/v1/sessions", 400, q=letter * 1001))["error"]["param"] == "q"


async def test_a_phrase_in_the_contract_beats_one_of_its_words_in_the_clause(rig: Rig) -> None:
    contract = "Neither is liable for an Act of God. Fees are due.\n\n"
    await rig.user.create(f"{contract}Fees thereof", clause_start=len(contract))
    for query, text, after in (("act of god", "Act of God", ". Fees"), ("fees", "Fees", " there")):
        [found] = (await rig.user.get("/v1/sessions", q=query))["data"]
        assert (found["match"]["text"], found["match"]["after"][:6]) == (text, after)


async def test_gateways_share_a_backlog(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    """They used to begin at the same session, so that six were no quicker than one."""
    monkeypatch.setattr("enbanc.gateway.reading.history._AT_ONCE", 2)
    for _ in range(32):
        await rig.store.sessions.cancel(await rig.user.create())
    first, add = list[frozenset[str]](), rig.store.search.add

    async def note(read: list) -> None:
        first.append(frozenset(each.session for each, _ in read))
        raise Unavailable("its first batch is all that we want to see")

    monkeypatch.setattr(rig.store.search, "add", note)
    history = Gateway(GatewayConfig(store="given"), rig.store).history
    for _ in range(12):
        with pytest.raises(Unavailable):
            await history.index_unread()
    assert len(set(first)) > 1
    monkeypatch.setattr(rig.store.search, "add", add)
    await index(rig)
