"""A schema's automaton writes only valid JSON, allows what programs expect, or is refused by name."""

import datetime
import enum
import json
import random
import uuid
from typing import Annotated, Literal

import jsonschema
import numpy as np
import pydantic
import pytest
from openai.lib._pydantic import to_strict_json_schema

from enbanc.constraints.automaton import MAX_DEPTH
from enbanc.constraints.formats import PATTERNS
from enbanc.constraints.guide import START, Speller
from enbanc.constraints.regular import Unsupported
from enbanc.domain.settings import Settings
from enbanc.domain.text import TextStream
from enbanc.models.standins import standin_tokenizer
from tests.constraints.texts import fits, fits_json, guide_for, samples, wander

FORMATS = jsonschema.Draft202012Validator.FORMAT_CHECKER
KEYS = ["a", "ab", "b", 'é"\n']
SCALARS = [None, True, False, 0, 1, -3, 2.5, "", "a", "ab", 'é"\\\n😀']


def any_schema(choose: random.Random, depth: int = 3) -> dict:
    """Every supported keyword, in any company."""

    def below() -> dict:
        return any_schema(choose, depth - 1)

    def keys() -> list[str]:
        return choose.sample(KEYS, choose.randint(1, 3))

    plain = {
        "string": {
            "minLength": lambda: choose.randint(0, 4),
            "maxLength": lambda: choose.choice([0, 2, 5, 40]),
            "pattern": lambda: choose.choice(["^a", "b$", '^[a-c"]{1,3}$', "^(?!a).", "[0-9]{2}", "^[^a]*$"]),
        },
        "number": {
            **dict.fromkeys(
                ["minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"],
                lambda: choose.choice([-20, -1.5, -0.01, 0, 0.1, 1, 9.99, 100, 2**53]),
            ),
            "multipleOf": lambda: choose.choice([2, 7, 100]),
        },
        "array": {
            "items": below,
            "prefixItems": lambda: [below() for _ in range(choose.randint(1, 2))],
            "minItems": lambda: choose.randint(0, 2),
            "maxItems": lambda: choose.randint(0, 3),
        },
        "object": {
            "properties": lambda: {key: below() for key in keys()},
            "required": keys,
            "additionalProperties": lambda: choose.choice([False, True, below()]),
            "patternProperties": lambda: {choose.choice(["^a", "b"]): below()},
            "propertyNames": lambda: {"maxLength": 2},
            "dependentRequired": lambda: {"a": keys()},
            "minProperties": lambda: 1,
        },
    }
    kind = choose.choice(
        ["string", "number", "integer", "null", "boolean", *["array", "object"] * (depth > 0) * 2]
    )
    own = plain.get(kind.replace("integer", "number"), {})
    schema = {"type": kind} | {name: make() for name, make in own.items() if choose.random() < 0.35}
    if choose.random() < 0.1:
        return {"enum": choose.sample([*SCALARS, [1], {"a": 1}], 4)} | (
            schema if choose.random() < 0.3 else {}
        )
    if depth and choose.random() < 0.4:
        logic = choose.choice(["anyOf", "oneOf", "allOf", "not", "if"])
        more = {"if": below(), "then": below(), "else": below()} if logic == "if" else {"not": below()}
        more = {logic: [below(), below()]} if logic.endswith("Of") else more
        return more | (schema if choose.random() < 0.5 else {})
    return {"anyOf": [schema, {"type": "array", "items": {"$ref": "#"}}]} if choose.random() < 0.1 else schema


def compiled_schemas(seed: int, count: int, **options):
    choose = random.Random(seed)
    for _ in range(count):
        schema = any_schema(choose)
        try:
            yield schema, guide_for(schema, **options), choose
        except Unsupported as error:
            assert any(why in str(error) for why in ("no text", "too large", "too many")), schema


@pytest.mark.parametrize("seed", range(3))
def test_whatever_ends_fits_its_schema_and_nothing_meets_a_dead_end(seed):
    checked = 0
    for schema, guide, _ in compiled_schemas(seed, 60):
        for text in samples(guide, 12):
            assert jsonschema.Draft202012Validator(schema).is_valid(json.loads(text)), (schema, text)
            checked += 1
    assert checked > 300


def test_in_real_tokens_too_and_a_stream_that_is_cut_anywhere_gives_the_same_text():
    tokenizer, checked = standin_tokenizer(), 0
    vocabulary, pieces, prompt = tokenizer.vocabulary, tuple(tokenizer.pieces), tokenizer.encode("It is")
    speller = Speller(pieces, vocabulary.ends, vocabulary.banned)
    settings = Settings(seed=0, max_tokens=60, space_in_prompt=True)
    for schema, guide, choose in compiled_schemas(7, 60, speller=speller, job={"drops_space": True}):
        tokens, texts = wander(guide, choose, pieces, most=60), set()
        for cut in range(len(tokens)):
            stream = TextStream(tokenizer, prompt, settings)
            texts.add(stream.feed(tokens[:cut]).text + stream.feed(tokens[cut:]).text + stream.held)
        [text] = texts
        assert stream.finish_reason == ("stop" if tokens[-1] == vocabulary.eos else "length")
        if stream.finish_reason == "stop":
            jsonschema.validate(json.loads(text), schema)
            checked += 1
    assert checked > 30


class Law(enum.Enum):
    ENGLAND = "England and Wales"
    NEW_YORK = "New York"


class Fee(pydantic.BaseModel):
    kind: Literal["fee"]
    amount: Annotated[str, pydantic.Field(pattern=r"^\d+\.\d{2}$")]


class Notice(pydantic.BaseModel):
    kind: Literal["notice"]
    days: Annotated[int, pydantic.Field(ge=1, le=365)]


class Clause(pydantic.BaseModel):
    title: Annotated[str, pydantic.Field(min_length=1, max_length=5000, description="As it is headed")]
    law: Law | None = None
    signed: datetime.date
    id: uuid.UUID
    risk: Annotated[float, pydantic.Field(gt=0, le=1)]
    term: Annotated[Fee | Notice, pydantic.Field(discriminator="kind")]
    parts: list["Clause"]


class Loose(pydantic.BaseModel):
    counts: dict[str, int]
    pair: tuple[str, bool]
    laws: set[Law]


def test_schemas_as_pydantic_writes_them():
    fields = {"signed": "2024-02-29", "id": uuid.UUID(int=5), "risk": 0.25}
    inner = Clause(title='“A”\n"b"', term=Notice(kind="notice", days=365), parts=[], **fields)
    clause = Clause(
        title="x" * 5000, law=Law.NEW_YORK, term=Fee(kind="fee", amount="1.50"), parts=[inner], **fields
    )
    loose = Loose(counts={"a": 1, "": -2}, pair=("a", True), laws=set(Law))
    strict = to_strict_json_schema(Clause)
    for value, schema in (
        (clause, Clause.model_json_schema()),
        (clause, strict),
        (loose, Loose.model_json_schema()),
    ):
        assert fits_json(guide := guide_for(schema), value.model_dump(mode="json"))
        assert all(map(type(value).model_validate_json, texts := samples(guide, 40)))
        assert texts
    guide, sound = guide_for(strict), clause.model_dump(mode="json")
    for wrong in {"title": "x" * 5001}, {"title": ""}, {"signed": "2023-02-29"}, {"risk": 0}, {"more": 1}:
        assert not fits_json(guide, sound | wrong)


def test_a_schema_as_zod_writes_it():
    address = (
        r"^(?!\.)(?!.*\.\.)([A-Za-z0-9_'+\-\.]*)[A-Za-z0-9_+-]@([A-Za-z0-9][A-Za-z0-9\-]*\.)+[A-Za-z]{2,}$"
    )
    safe = {"type": "integer", "minimum": -(2**53 - 1), "maximum": 2**53 - 1}
    properties = {
        "email": {"type": "string", "format": "email", "pattern": address},
        "count": safe,
        "again": {"$ref": "#/properties/count"},
        "note": {"anyOf": [{"not": {}}, {"type": ["string", "null"]}]},
        "tags": {"type": "object", "propertyNames": {"type": "string"}, "additionalProperties": safe},
    }
    draft = {"$schema": "http://json-schema.org/draft-07/schema#", "additionalProperties": False}
    guide = guide_for(draft | {"type": "object", "properties": properties, "required": ["email", "count"]})
    sound = {"email": "a.b@example.org", "count": 2**53 - 1, "again": -1, "note": None, "tags": {"x": 1}}
    assert fits_json(guide, sound)
    assert not any(fits_json(guide, sound | wrong) for wrong in ({"email": "a..b@c.de"}, {"count": 2**53}))


def test_a_number_is_allowed_exactly_if_it_is_valid():
    values = [each / 4 for each in range(-50, 50)] + [*range(-120, 120), 0.001, -0.001, 99.999]
    choose = random.Random(1)
    for _ in range(40):
        names = choose.sample(
            ["minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"], choose.randint(1, 2)
        )
        schema = {"type": "number"} | {name: choose.choice([-100, -2.25, 0, 0.5, 10, 100]) for name in names}
        schema |= choose.choice([{}, {"multipleOf": 0.5}, {"multipleOf": 3}])
        guide = guide_for({"anyOf": [schema, {"type": "null"}]})
        valid = jsonschema.Draft202012Validator(schema).is_valid
        assert [each for each in values if fits_json(guide, each) != valid(each)] == [], schema


def test_a_length_counts_characters_however_they_are_written():
    guide = guide_for({"type": "string", "minLength": 2, "maxLength": 2})
    assert all(fits(guide, text) for text in ['"😀é"', r'"\ud83d\ude00\u00e9"', r'"\n\""', r'"\u0001a"'])
    assert not any(fits(guide, text) for text in ['"😀"', r'"\ud83d\ude00"', r'"\ud83da"', '"\ta"', '"abc"'])


def test_white_space_and_nesting_are_bounded():
    guide = guide_for({"type": "object"})
    assert fits(guide, '{"a": [1, {"b": null}], "c": -1.5e3}')
    assert not any(fits(guide, text) for text in [' {"a": 1}', '{"a":  1}', '{\n"a": 1}', '{"a": 1}\n', "[]"])
    deep = ['{"a": ' + "[" * depth + "]" * depth + "}" for depth in (MAX_DEPTH - 1, MAX_DEPTH)]
    assert [fits(guide, text) for text in deep] == [True, False]


def test_a_value_is_not_begun_where_the_nesting_leaves_no_room_to_end_it():
    pair = {"type": "array", "minItems": 1, "maxItems": 1, "items": {"type": "array", "items": {"$ref": "#"}}}
    guide = guide_for({"type": "array", "items": pair})
    assert fits(guide, "[" * 64 + "]" * 64)
    assert not guide.after(START, np.full(65, ord("["), np.int32))


def test_other_keys_are_written_only_if_the_schema_asks_for_them_or_names_none():
    named = {"type": "object", "properties": {"a": {"type": "integer"}}}
    assert not fits_json(guide_for(named), {"a": 1, "b": 2})
    assert fits_json(guide := guide_for(named | {"additionalProperties": True}), {"a": 1, "b": 2})
    assert not fits(guide, '{"a": 1, "a": "again"}')


@pytest.mark.parametrize("name", sorted(PATTERNS.keys() & FORMATS.checkers.keys()))
def test_a_format_passes_the_validators_own_check(name):
    texts = samples(guide_for({"type": "string", "format": name}))
    assert texts
    assert all(FORMATS.conforms(json.loads(text), name) for text in texts)


@pytest.mark.parametrize(
    ("schema", "named"),
    [
        ({"type": "array", "contains": {}}, "contains at #:"),
        ({"properties": {"a": {"uniqueItems": True}}}, "uniqueItems at #/properties/a:"),
        ({"unevaluatedProperties": False}, "unevaluatedProperties"),
        ({"type": "string", "format": "postcode"}, "format at #: 'postcode'"),
        ({"pattern": r"(a)\1"}, "pattern at #: a backreference"),
        ({"pattern": "("}, "pattern at #: it is not a regular expression"),
        ({"minProperties": 2}, "minProperties"),
        ({"$dynamicRef": "#a"}, "dynamicRef"),
        ({"$ref": "other.json"}, "nothing is fetched"),
        ({"anyOf": [{"$ref": "#"}, {"type": "null"}]}, "leads back to itself"),
        ({"type": "strnig"}, "not a JSON schema"),
        ({"type": "object", "required": ["a"], "properties": {"a": {"$ref": "#"}}}, "no text"),
        ({"type": "string", "minLength": 3, "maxLength": 2}, "no text"),
        ({"type": "array", "minItems": 10**9}, "too large"),
    ],
)
def test_what_cannot_be_enforced_is_refused_by_name(schema, named):
    with pytest.raises(Unsupported, match=named):
        guide_for(schema)
