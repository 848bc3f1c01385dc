"""No spelling of a hidden or found term is among the tokens that workers are given."""

import random
import re
import unicodedata
from collections.abc import Callable

import pytest

from tests.gateway.rig import Rig

pytestmark = pytest.mark.heavy

HIDDEN = ("Project Griffin", "Zoë Ångström", "Waffleton", "Kestrel 4471")
FOUND = ("Quillon", "Raghunathan", "14 Harbour Street")
TELLTALES = ("griffin", "angstrom", "waffleton", "kestrel", "quillon", "raghunathan", "harbour")
FRAMES = (
    "{}",
    "({})",
    "{}s",
    "{}’s",
    "{}_v2.docx",
    "re:{}",
    "“{}”",
    "/files/{}/",
    "{}¹",
    "{}™",
    "the{}",
    "{}2024",
)
LOOKALIKES = dict(zip("aeoAEHKP", "аеоАЕНКР", strict=True))


def within(text: str, insert: str, rng: random.Random) -> str:
    at = rng.randrange(1, len(text))
    return text[:at] + insert + text[at:]


SPELLINGS: list[Callable[[str, random.Random], str]] = [
    lambda text, rng: rng.choice([str.upper, str.lower, str.title, str.swapcase])(text),
    lambda text, rng: unicodedata.normalize(rng.choice(["NFC", "NFD"]), text),
    lambda text, rng: within(text, rng.choice("\xad\u200b\u200c\u200d\u200e\u2060\ufeff\u034f"), rng),
    lambda text, rng: within(text, rng.choice(["\u0301", "-\n"]), rng),
    lambda text, rng: text.replace(
        " ", rng.choice(["\xa0", "\n", "\r\n", "\t", "  ", "_", "-", "–", ".", ""])
    ),
    lambda text, rng: text.replace("ffi", "ﬃ").replace("ffl", "ﬄ").replace("st", "ﬆ"),
    lambda text, rng: "".join(chr(ord(each) + 0xFEE0) if "A" <= each <= "z" else each for each in text),
    lambda text, rng: "".join(rng.choice([each, LOOKALIKES.get(each, each)]) for each in text),
]


def respelled(term: str, rng: random.Random) -> str:
    for change in rng.sample(SPELLINGS, rng.randrange(4)):
        term = change(term, rng)
    return term


def legible(text: str) -> str:
    """What a reader makes of it, worked out without the product's own folding."""
    latin = str.maketrans("аеонкр", "aeohkp")
    return re.sub("[^a-z]", "", unicodedata.normalize("NFKD", text).lower().translate(latin))


@pytest.mark.parametrize("seed", range(4))
async def test_no_spelling_gets_out(rig: Rig, seed: int) -> None:
    rng = random.Random(seed)
    for _ in range(25):
        mentions = [
            rng.choice(FRAMES).format(respelled(term, rng)) for term in rng.choices(HIDDEN + FOUND, k=12)
        ]
        opening = "{} Ltd and Ms Priya {} of {} agree on".format(*FOUND)
        prompt = f"{opening} {' and on '.join(mentions)} in writing"
        mask = {"hide": [respelled(term, rng) for term in HIDDEN]}
        session = await rig.store.sessions.get(name := await rig.user.create(prompt, mask=mask))
        sent = rig.puppet.tokenizer.decode(session.prompt)
        assert not [word for word in TELLTALES if word in legible(sent)], (prompt, mask, sent)
        assert (sent.count(" and on "), sent[-11:]) == (11, " in writing"), session.masking
        assert session.masking.reveal(sent) == session.prompt_text
        await rig.user.call("DELETE", f"/v1/sessions/{name}")
