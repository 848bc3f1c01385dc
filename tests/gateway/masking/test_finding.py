"""Detection, with the real model."""

import contextlib
import itertools
import random
import re
from pathlib import Path

import pytest

from enbanc.domain.masks import LONGEST_MASK, Terms
from enbanc.domain.request import RequestError
from enbanc.gateway.masking import detector
from enbanc.lab.study.masking import read, score
from enbanc.masking.detect import recogniser
from enbanc.masking.detect.finding import find
from enbanc.masking.detect.passages import passages
from enbanc.masking.detect.recogniser import Guess
from enbanc.masking.match.hiding import Source, hide

pytestmark = pytest.mark.heavy
TUNING, INSTRUCTIONS, PROSE = (
    read(Path(__file__).parent / "passages" / name)
    for name in ("tuning.jsonl", "instructions-tuning.jsonl", "prose-tuning.json")
)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Name: MARK PRICE\nTitle: Managing Director", {"MARK PRICE": "Person"}),
        ("Margaret Court and Jude Law agree.", {"Margaret Court": "Person", "Jude Law": "Person"}),
        ("Notices go to Prairie Teachers Credit Union.", {"Prairie Teachers Credit Union": "Party"}),
        ("New York Law, the High Court and the European Union's Regulation (EU) 2016/679", {}),
        ("Under Section 12.3.1, pay by 12/03/2025 at 09:00 for 1,200,000 Shares under ISO 27001.", {}),
        (
            "Write to Am Markt 1\n\n28195 Bremen\n\nGermany",
            {"Am Markt 1\n\n28195 Bremen\n\nGermany": "Address"},
        ),
        ("on 01 42 68 53 00 or (02) 9876 5432", {"01 42 68 53 00": "Phone", "(02) 9876 5432": "Phone"}),
        ("company number 04471923, BIC HRLDGBLL", {"04471923": "Identifier", "HRLDGBLL": "Identifier"}),
        ("pay gb82 west 1234 5698 7654 32 now", {"gb82 west 1234 5698 7654 32": "Identifier"}),
        (
            "pay $10-15 million or £2,000\u20133,000",
            {"$10-15 million": "Amount", "£2,000\u20133,000": "Amount"},
        ),
        ("pay $10 to 15 million, 5-6m euros", {"$10 to 15 million": "Amount", "5-6m euros": "Amount"}),
        ("pay $500\u201430 days later, or $9 and 12 weeks", {"$500": "Amount", "$9": "Amount"}),
        ("pay $500\u20142.5% of it, or $10-$15", {"$500": "Amount", "$10": "Amount", "$15": "Amount"}),
        ("Nordlys AS, of somewhere, and Ruiz, S.L. agree", {"Nordlys AS": "Party", "Ruiz, S.L.": "Party"}),
    ],
)
def test_each_is_found_whole(text: str, expected: dict[str, str]) -> None:
    assert {
        text[start:end]: kind for start, end, kind in find([(text, ())], recogniser.load())[0]
    } == expected


@pytest.mark.parametrize(
    "text",
    ["10 to 15 million euros", "$10 and 15 million", "$10,000 to 15,000", "five or six million dollars"],
)
def test_a_range_in_words_is_found_whole(text: str) -> None:
    assert find([(text, ())], recogniser.load())[0] == [(0, len(text), "Amount")]


async def test_the_passages_that_detection_was_tuned_on_stay_hidden() -> None:
    shares = {what: part / whole for what, (part, whole) in (await score(TUNING)).items()}
    assert min(shares["name"], shares["address"], shares["identifier"]) > 0.97
    assert shares["other"] < 0.02


async def test_the_names_in_prose_that_detection_was_tuned_on_stay_hidden() -> None:
    scores = await score(PROSE[:300])
    assert scores["name"][0] / scores["name"][1] > 0.9
    assert scores["other"][0] < 5


async def test_the_instructions_that_detection_was_tuned_on_arrive_intact() -> None:
    scores = await score(INSTRUCTIONS)
    assert scores["name"] == (471, 474)
    assert scores["intact"][0] >= 217
    assert scores["intact, with verbs released"][0] >= 292


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Give Quillon Widgets Ltd a right of audit", "Give [Party 1] a right of audit"),
        ("Target Freight Ltd delivers on weekdays.", "[Party 1] delivers on weekdays."),
        ("Target Freight Ltd to pay costs.", "[Party 1] to pay costs."),
        ("Evolve Fitness Ltd as tenant", "[Party 1] as tenant"),
        ("Release Brightwell Ltd for the Claimant", "[Party 1] for the Claimant"),
        ("June Atherton starts in May.", "[Person 1] starts in May."),
        ("Under the Credit Lyonnais SA contract", "Under the [Party 1] contract"),
        (
            "Alliance shall pay the fee to Providence on demand.",
            "[Party 1] shall pay the fee to [Party 2] on demand.",
        ),
        ("Silver Birches pays rent.", "[Party 1] pays rent."),
        ("Draft a lease for Business Systems of Zentara.", "Draft a lease for [Party 1]."),
        ("make oakhurst dental llc pay the new llc", "make [Party 1] pay the new llc"),
        ("Bond Street Capital LLP in its capacity as manager.", "[Party 1] in its capacity as manager."),
        ("The Friends of Highgate Cemetery agree.", "The [Party 1] agree."),
        ("Keep the Trade Secrets of Quillon Ltd safe", "Keep the Trade Secrets of [Party 1] safe"),
        ("Keep the Trade Secrets of Quillon Group safe", "Keep the Trade Secrets of [Party 1] safe"),
        ("Amend the Legal Services of Kentland lease.", "Amend the [Party 1] lease."),
        ("Make it binding on the Business Network of Zentara.", "Make it binding on the [Party 1]."),
        (
            "Require Lorimer Bank plc to pay Zentara plc 30 days later",
            "Require [Party 1] to pay [Party 2] 30 days later",
        ),
        (
            "Quillon Ltd pays. Draft it for Quillon Ltd. Be brief",
            "[Party 1] pays. Draft it for [Party 1]. Be brief",
        ),
        (
            "Zentara Inc. pays. Draft it for Zentara Inc. Be brief",
            "[Party 1] pays. Draft it for [Party 1]. Be brief",
        ),
        ("Marlowe Analytics LLC pays if Marlowe is late", "[Party 1] pays if [Party 1-2] is late"),
    ],
)
async def test_masking_changes_names_and_nothing_else(text: str, expected: str) -> None:
    assert await masked(text) == expected


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Lock Verity Broadband Ltd into its prices.", "Lock [Party 1] into its prices."),
        ("Release Brightwell Ltd from the guarantee", "Release [Party 1] from the guarantee"),
        ("Give Quillon Ltd rights of audit", "Give [Party 1] rights of audit"),
        ("Quillon Ltd digs.\nForce Quillon Ltd to stop", "[Party 1] digs.\nForce [Party 1] to stop"),
        ("Grant Jane Roe an option. Mark Price to sign.", "Grant [Person 1] an option. [Person 2] to sign."),
    ],
)
async def test_a_verb_in_doubt_arrives_once_it_is_released(text: str, expected: str) -> None:
    verb = text.splitlines()[-1].split()[0]
    assert verb not in await masked(text)
    assert await masked(text, verb) == expected


def test_any_jumble_of_such_text_gives_spans_within_it(monkeypatch: pytest.MonkeyPatch) -> None:
    rng, model = random.Random(0), recogniser.load()
    pieces = [*re.findall(r"\w+|\W", " ".join(each["text"] for each in TUNING)), *"\n\t\0ﬃ½\u0301\u200d会٣ǅ¹"]
    guesses = [recogniser.Guess(chance, kind) for chance in (0, 0.7, 1) for kind in ("PER", "ORG", "LOC")]
    monkeypatch.setattr(model, "guess", lambda words, _: rng.choices(guesses, k=len(words)))
    for _ in range(3000):
        starts = [rng.randrange(len(pieces)) for _ in range(rng.randrange(6))]
        text = "".join(
            piece
            for at in starts
            for piece in [*pieces[at : at + rng.randrange(9)], rng.choice(pieces[-11:] + [""] * 20)]
        )
        [found] = find([(text, ())], model)
        assert all(0 <= start < end <= len(text) for start, end, _ in found)


def test_a_name_that_a_passage_ends_in_is_whole_in_the_next() -> None:
    for lead in range(1980, 2000):
        assert any(
            "Ida Marlowe" in passage
            for _, passage in passages("a " * 500 + "b" * (lead - 1000) + " Ida Marlowe" + " c" * 50)
        )


@pytest.mark.parametrize(
    "detail",
    [
        "https://files.example.com/Shared%20Documents/Okonkwo%20v%20Quillon.pdf",
        "acme.sharepoint.com/sites/kestrel/bid.docx",
        "Www.example.com/kestrel",
        "HTTPS://DEALS.EXAMPLE.COM/kestrel/bid",
        "DEALS.EXAMPLE.COM/kestrel",
        "sftp://files.example.com/kestrel",
        "jane-\nroe@example.com",
        "https://sign.example.com/open?token=" + "a1B2" * 150,
        "jane.roe@\nquillon.com",
        "jane.roe\n@quillon.com",
        "jane.roe@quillon-\nwidgets.co.uk",
        "jane.roe@mail.\nquillon.com",
        "jane.roe@\n> quillon.com",
        "jane-\n> > roe@quillon-\n>> widgets.com",
        "https://deals.example.com/rooms/\nkestrel/bid",
        "https://deals.example.com/rooms/\n> Kestrel",
        "https://deals.example.com/open?\n  room=kestrel&\n  part=bid",
        "https://deals.example.com/rooms/okon\nkwo",
        "https://deals.example.\ncom/kestrel.\ndocx",
        "https://deals.example.com/project-\nkestrel",
        "https://deals.example.com/\nProject-\nkestrel",
        *(
            f"https://deals.example.com/a{edge}\nkestrel/bid"
            for edge in ("/(", ",", ";", "--", "\u2010", "!")
        ),
        "https://deals.example.com/project\u2010\nkestrel",
        "https://deals.example.com/sites/\nkestrel?user=jo@example.com&deal=kestrel",
        "https://\nrooms.lexvault.law/kestrel",
        "https:\n//rooms.lexvault.law/kestrel",
        "https://deals.example.com/bids(2024)\nproject-kestrel",
        "https://deals.example.com/view?ids=4471,\n88213",
        "https://deals.example.com/view;\nOkonkwo's",
        "www.\nkestrel.law",
        *(
            f"https://deals.example.com/{start}\nBid"
            for start in ("rooms/", "Kestrel-", "Kestrel_", "open?part=")
        ),
        *(
            f"https://deals.example.com/br\n{rest}"
            for rest in ("and/or/kestrel", "and/or\n/kestrel", "(acme)the", "(ii)kestrel")
        ),
        "deals.example.com/\nkestrel",
        "deals.example.com\n> /kestrel",
        pytest.param("https://example.com/" + "a1/" * 1500 + "kestrel", id="long"),
    ],
)
async def test_a_link_or_a_wrapped_email_is_hidden_whole(detail: str) -> None:
    text = await masked(f"send it to {detail} at once")
    assert re.fullmatch(r"send it to (\[(Website|Email) \d\])+ at once", text)
    assert text.count("[") == -(-len(detail) // LONGEST_MASK)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("see www.example.com/terms\nwhich apply", "see [Website 1]\nwhich apply"),
        ("see www.example.com/terms.\nPayment is due", "see [Website 1].\nPayment is due"),
        ("see www.example.com/\nThe fee is due", "see [Website 1]\nThe fee is due"),
        ("(see www.example.com/terms),\nwhich apply", "(see [Website 1]),\nwhich apply"),
        ("see www.example.com/terms\nand/or the fee", "see [Website 1]\nand/or the fee"),
        ("see www.example.com/terms;\n(ii)the fee", "see [Website 1];\n(ii)the fee"),
        ("it starts with https://\nand is safe", "it starts with https://\nand is safe"),
        ("see www.example.com/terms\nPayment is due", "see [Website 1]\nPayment is due"),
        ("www.example.com/\nZorbix Widgets Limited pays", "[Website 1]\n[Party 1] pays"),
        ("see www.example.com/\n$5,000 is due", "see [Website 1]\n[Amount 1] is due"),
        ("see www.example.com/\n2.1 The fee", "see [Website 1]\n2.1 The fee"),
        ("see www.example.com/\n\nkestrels nest", "see [Website 1]\n\nkestrels nest"),
        ("www.example.com/\nwww.example.org/\njo@example.net", "[Website 1]\n[Website 2]\n[Email 1]"),
    ],
)
async def test_a_link_does_not_take_in_the_prose_below_it(text: str, expected: str) -> None:
    assert await masked(text) == expected


def test_a_long_link_that_overlaps_itself_is_refused_before_it_is_looked_at_everywhere() -> None:
    link = "ab://" + "ab" * 5000
    with pytest.raises(RequestError, match="occur over"):
        hide([f"{link} see {'ab' * 7000}"], {link: "Website"}, Terms(), Source(), str.islower)


async def masked(text: str, *released: str) -> str:
    with contextlib.closing(detector.Detector()) as finder:
        found, ordinary = await finder.terms("ada", text), await finder.ordinary()
        return hide([text], found, Terms((), released), Source(), ordinary).texts[0]


def test_a_passage_cannot_grow_as_it_is_made_plain(monkeypatch: pytest.MonkeyPatch) -> None:
    model, read = recogniser.load(), []
    monkeypatch.setattr(
        type(model), "guess", lambda _, words, __: read.extend(words) or [Guess(0, "")] * len(words)
    )
    find([("\ufdfa" * 1990, ())], model)
    assert len("".join(read)) <= 4 * 1990


def test_no_bit_of_a_guess_depends_on_what_else_is_read() -> None:
    model, words = recogniser.load(), " ".join(each["text"] for each in TUNING[:12]).split()
    cuts = itertools.accumulate([0, 1, 2, 3, 5, 7, 11, 13, 31, 33, 150, 6, 9])
    excerpts = list(itertools.starmap(range, itertools.pairwise(cuts)))
    together = model.guess(words, excerpts)
    assert len(set(together)) > 250
    for each in excerpts:
        assert model.guess(words, [each])[each.start : each.stop] == together[each.start : each.stop]
