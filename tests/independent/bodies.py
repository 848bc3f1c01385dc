"""What the clients ask for."""

import math
import random
from typing import NamedTuple

from tests.independent.record import Entry

PARTIES = [
    "The Licensee",
    "Either party",
    "Müller & Søn GmbH",
    "The Supplier",
    "株式会社 Aoi",
    "No contributor",
]
DUTIES = [
    "shall not sublicense",
    "may copy and distribute",
    "must return",
    "agrees to keep secret",
    "warrants",
]
THINGS = [
    "the Software",
    "all “Derived Works”",
    "the fee of €5,000",
    "this notice",
    "the source code under § 4",
]
TERMS = ["within thirty days.", "without warranty of any kind.", "as the law allows.\n\n", "on termination."]
CLIENTS = ["Quillon Widgets Ltd", "Jane Roe", "Project Heron"]
BLIND = 3200  # the `max_tokens` of a request that says nothing of its length


class Draft(NamedTuple):
    """The client cancels at `tokens`. With `keep`, the next prompt adds that many characters of the text."""

    seed: int
    tokens: int
    keep: int | None


class Visit(NamedTuple):
    body: Entry
    drafts: list[Draft]


def _clauses(rng: random.Random, tokens: float) -> str:
    parts = (PARTIES, DUTIES, THINGS, TERMS) * (1 + int(tokens / 20))
    return " ".join([*map(rng.choice, parts), rng.choice(PARTIES)])


def _about(rng: random.Random, median: float, sigma: float) -> float:
    return rng.lognormvariate(math.log(median), sigma)


def make_templates(rng: random.Random, count: int, median_tokens: int) -> list[str]:
    """The commonest come first. Those at even places are to be published, and no other text starts alike."""
    texts = (_clauses(rng, _about(rng, median_tokens, 0.7)) for _ in range(count))
    return [text if place % 2 else f"Form {place}. {text}" for place, text in enumerate(texts)]


def make_visits(rng: random.Random, templates: list[str], median_tokens: int, mask: bool) -> list[Visit]:
    """The manual's `workday`, at a median of 300. Lawyers share this pool too. With `mask`, a fifth mask."""
    visits, scale = [], median_tokens / 300
    zipf = [1 / rank for rank in range(1, len(templates) + 1)]
    for index, template in enumerate(rng.choices(templates, zipf, k=len(templates))):
        names = f"{CLIENTS[0]} and {CLIENTS[1]} agree on {CLIENTS[2]}, file {index}."
        own = _clauses(rng, min(8000, _about(rng, 400, 1.2)) * scale)
        body = {
            "prompt": f"{template}\n{names}\n{own}",
            "max_tokens": BLIND,
            "temperature": rng.choice([0.4, 0.7, 1]),
            "top_p": 0.9 if rng.random() < 0.2 else 1,
            "ignore_eos": True,
        }
        drafts: list[Draft] = []
        while not drafts or rng.random() < 0.5:
            tokens = int(min(2700, max(40, _about(rng, 200, 0.9))) * scale)
            drafts.append(Draft(rng.randrange(2**53), tokens, rng.choice([None, rng.randrange(tokens)])))
        visits.append(Visit(body | ({"mask": {"hide": CLIENTS}} if mask and index % 5 == 0 else {}), drafts))
    return visits


def make_bulk(rng: random.Random, count: int) -> list[Entry]:
    """A heavy user's requests: long prompts that share no start, and costly settings."""
    costly = {"max_tokens": 40, "temperature": 2, "top_p": 0.999, "ignore_eos": True}
    return [{"prompt": f"Batch {n}. {_clauses(rng, 8000)}", "seed": n, **costly} for n in range(count)]


def make_contracts(rng: random.Random, count: int, median_tokens: int) -> list[list[Entry]]:
    """Four requests on each contract, the last after an edit in its middle. The first contract is huge."""
    contracts = []
    for number in range(count):
        tokens = _about(rng, 40 * median_tokens, 0.5) if number else 200 * median_tokens
        text = f"Contract {number}. {_clauses(rng, max(5000, tokens))}"
        edited = f"{text[: len(text) // 2]} as amended {text[len(text) // 2 :].lstrip()}"
        prompts = (f"{each}\n{n}. {rng.choice(PARTIES)}" for n, each in enumerate([text, text, text, edited]))
        settings = {"max_tokens": median_tokens, "seed": number, "ignore_eos": True}
        contracts.append([{"prompt": prompt, **settings} for prompt in prompts])
    return contracts


def make_guided(rng: random.Random, lanes: int, median_tokens: int, mask: bool) -> list[Entry]:
    """Sessions with constraints. Some share a prompt and a seed, and differ only in those."""
    duty = {
        "type": "object",
        "properties": {
            "party": {"enum": CLIENTS},
            "days": {"type": "integer", "minimum": 1, "maximum": 365},
            "duty": {"type": "string", "maxLength": median_tokens},
        },
        "required": ["party", "days", "duty"],
        "additionalProperties": False,
    }
    constraints: list[Entry] = [
        {"structured_outputs": {"json": duty}},
        {"structured_outputs": {"json": {"type": "array", "items": duty, "minItems": 2, "maxItems": 4}}},
        {"structured_outputs": {"regex": "([A-Za-z ]{20,60}, [0-9]{1,3} days; ){3}and no more"}},
        {"structured_outputs": {"choice": [*DUTIES, *CLIENTS]}},
        {"bad_words": ["the", "shall", "of"]},
    ]
    variations: list[Entry] = [{}, {"top_p": 0.9}, {"reconstruction": "renormalize", "k": 8}]
    bodies = []
    for index in range(lanes):
        body = {
            "prompt": f"{CLIENTS[0]} and {CLIENTS[1]}. {_clauses(rng, _about(rng, median_tokens, 1))}",
            "max_tokens": 3 * median_tokens,
            "seed": rng.randrange(2**53),
            **variations[index % len(variations)],
            **({"mask": {"hide": CLIENTS}} if mask and index % 2 else {}),
        }
        bodies += [body | constraint for constraint in constraints]
    return bodies


def make_requests(rng: random.Random, count: int, median_tokens: int) -> list[Entry]:
    """Session bodies. Clients share this pool, so that every session can be compared with the reference."""
    variations: list[Entry] = [
        {"reconstruction": "renormalize", "k": 8},
        {"reconstruction": "uniform", "k": 32},
        {"k": 1},
        {"top_p": 0.9},
        {"temperature": 0},
        {"temperature": 1.5},
        {"stop": ["the terms", "Agreement.", "; and"]},
        {"ignore_eos": False},
        {"frequency_penalty": 0.7},
        {"presence_penalty": 1.5, "frequency_penalty": -0.1, "top_p": 0.9},
        {"presence_penalty": 2, "reconstruction": "renormalize", "k": 8},
        {"stop_at_clause_end": True},
    ]
    bodies = []
    for index in range(count):
        body = {
            "prompt": _clauses(rng, min(5000, _about(rng, median_tokens, 1))),
            "max_tokens": min(3200, 20 + int(_about(rng, median_tokens, 0.8))),
            "seed": rng.randrange(2**53),
            "temperature": 0.8,
            "ignore_eos": True,
        }
        bodies.append(body | (variations[index // 2 % len(variations)] if index % 2 == 0 else {}))
    bodies[1]["max_tokens"] = min(3200, 11 * median_tokens)  # 2,000 words at full size
    return bodies
