"""What ends must fit, whether JavaScript's or Python's patterns then check it."""

import itertools
import json
import re

import jsonschema
import pytest

from enbanc.constraints.regular import Unsupported
from tests.constraints.texts import fits, fits_json, guide_for

LETTERS = "a1 é号٣\x85\x1c\ufeff\r\n\u2028—"
TEXTS = ["".join(each) for size in range(3) for each in itertools.product(LETTERS, repeat=size)]
PATTERNS = [r"^\W+$", r"^\D$", r"^\S+$", r"^\s$", r"^[^\w\s]$", r"^[^\W\d]+$", r"^(?!\d)..$", "^a$", "^.$"]


@pytest.mark.parametrize("pattern", PATTERNS)
def test_a_pattern_is_met_or_missed_only_where_python_agrees(pattern):
    by_key = {"type": "object", "patternProperties": {pattern: {"type": "null"}}}
    by_key |= {"additionalProperties": {"type": "integer"}}
    named = by_key | {"properties": {text: {} for text in ("é", "a\n", "\r", "٣", "\x85", "\ufeff")}}
    values = [*TEXTS, *({text: value} for text in TEXTS for value in (None, 1))]
    for schema in {"type": "string", "pattern": pattern}, {"not": {"pattern": pattern}}, by_key, named:
        guide, validator = guide_for(schema), jsonschema.Draft202012Validator(schema)
        written = [value for value in values if fits_json(guide, value)]
        assert written
        assert not [value for value in written if not validator.is_valid(value)], json.dumps(schema)
    guide = guide_for(regex=pattern)
    assert not [text for text in TEXTS if fits(guide, text) and not re.fullmatch(pattern, text)]


@pytest.mark.parametrize("pattern", [r"[\s\S]", r"[\w\W]", r"[\d\D]"])
def test_a_class_with_its_opposite_is_any_character(pattern):
    guide = guide_for(regex=pattern)
    assert all(fits(guide, letter) for letter in LETTERS)


def test_a_posix_class_is_refused_and_not_read_as_its_letters():
    with pytest.raises(Unsupported, match=r"\[:alpha:\]"):
        guide_for(regex="[[:alpha:]]+")


def test_no_string_is_shorter_than_the_empty_one():
    assert not fits(guide_for({"anyOf": [{"const": "a"}, {"not": {"minLength": 0}}]}), '""')
