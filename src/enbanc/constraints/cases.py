"""Spells out a schema's logic, as cases in each of which some plain schemas all hold.

To fail a schema, as `not`, `oneOf` and `else` demand, a value must fail one of its keywords in a way that is
listed here. So a few valid values can never be written, but no invalid one can.
"""

import functools
import itertools
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from enbanc.constraints.schemas import TYPES, Schema

EXCEPT, UNMATCHED = object(), object()
"""Keywords that no request can spell: strings that a value must not be, and a pattern that it must miss."""

_MOST_CASES = 512
_MOST_STEPS = 20_000
_OPPOSITES = {
    "minLength": ("string", "maxLength", -1),
    "maxLength": ("string", "minLength", 1),
    "minItems": ("array", "maxItems", -1),
    "maxItems": ("array", "minItems", 1),
    "minimum": ("number", "exclusiveMaximum", 0),
    "maximum": ("number", "exclusiveMinimum", 0),
    "exclusiveMinimum": ("number", "maximum", 0),
    "exclusiveMaximum": ("number", "minimum", 0),
}
_KINDS = {type(None): "null", bool: "boolean", int: "integer", str: "string", list: "array", dict: "object"}
_DEPENDENCIES = "dependencies", "dependentRequired", "dependentSchemas"


class Case(NamedTuple):
    schemas: tuple[Schema, ...] = ()
    """Only their plain keywords are left to enforce."""
    values: Sequence[Any] | None = None
    """If any of them lists its values, those that are valid. Nothing else is then left to enforce."""

    @property
    def types(self) -> frozenset[str]:
        return TYPES.intersection(*(schema.types for schema in self.schemas))

    def given(self, keyword: object) -> list[Any]:
        return [schema.keywords[keyword] for schema in self.schemas if keyword in schema.keywords]

    @property
    def required(self) -> list[str]:
        return [key for keys in self.given("required") for key in keys]

    @property
    def keys(self) -> list[str]:
        """Those that it names, in the order in which they are written."""
        return list(dict.fromkeys(itertools.chain(*self.given("properties"), self.required)))

    @property
    def is_open(self) -> bool:
        """Whether other keys are written. A schema that names its keys must say so, or models invent some."""
        is_asked = any(self.given("patternProperties")) or self.given("additionalProperties")
        return bool(is_asked or not self.given("properties"))

    def for_key(self, key: str) -> tuple[Schema, ...]:
        return tuple(each for schema in self.schemas for each in schema.for_key(key))


class _Due(NamedTuple):
    schema: Schema
    within: tuple[Schema, ...] = ()
    """Those that led here with no step into the value."""


@functools.lru_cache(maxsize=1 << 16)
def cases_of(schemas: tuple[Schema, ...]) -> list[Case]:
    found: list[Case] = []
    waiting: list[tuple[Case, tuple[_Due, ...], tuple[Schema, ...]]] = [
        (Case(), tuple(map(_Due, schemas)), ())
    ]
    for _ in range(_MOST_STEPS):
        if not waiting or len(found) > _MOST_CASES:
            break
        case, due, barred = waiting.pop()
        if not case.types:
            continue
        if due:
            (schema, within), rest = due[0], due[1:]
            if schema in within:
                raise schema.refusal("$ref", "it leads back to itself with no property or item between")
            if schema in case.schemas:
                waiting.append((case, rest, barred))
            elif schema.values is not None:
                holding = (*case.schemas, schema, *(each.schema for each in rest))
                values = [value for value in schema.values if all(each.accepts(value) for each in holding)]
                found += [Case(holding, values)] * bool(values)
            else:
                wider = Case((*case.schemas, schema))
                for held, failed in reversed(list(itertools.islice(_ways(schema), _MOST_CASES + 1))):
                    more = tuple(_Due(each, (*within, schema)) for each in held)
                    waiting.append((wider, more + rest, barred + failed))
        elif barred:
            waiting += [(case, (_Due(way),), barred[1:]) for way in reversed(_ways_to_fail(case, barred[0]))]
        elif case.types != {"object"} or not any(map(_is_ruled_out, itertools.repeat(case), case.required)):
            found.append(case)
    if waiting or len(found) > _MOST_CASES:
        raise schemas[0].refusal("anyOf, oneOf, if or dependencies", "together they have too many cases")
    return found


def _is_ruled_out(case: Case, key: str) -> bool:
    return any(schema.values == [] for schema in case.for_key(key))


def _ways(schema: Schema) -> Iterator[tuple[tuple[Schema, ...], tuple[Schema, ...]]]:
    """Each way to meet a schema's logic: the schemas that then hold, and those that fail."""
    keywords = schema.keywords
    for keyword in keywords.keys() & {"$dynamicRef", "$recursiveRef"}:
        raise schema.refusal(keyword)
    held = [*([schema.target] if "$ref" in keywords else []), *schema.each("allOf")]
    choices = [[(held, [schema.below("not")] if "not" in keywords else [])]]
    if "anyOf" in keywords:
        choices.append([([each], []) for each in schema.each("anyOf")])
    if rivals := schema.each("oneOf"):
        choices.append([([each], rivals[:at] + rivals[at + 1 :]) for at, each in enumerate(rivals)])
    if "if" in keywords:
        then, otherwise = ([schema.below(each)] if each in keywords else [] for each in ("then", "else"))
        choices.append([([*then, schema.below("if")], []), (otherwise, [schema.below("if")])])
    choices += [[([present], []), ([absent], [])] for present, absent in _dependencies(schema)]
    for way in itertools.product(*choices):
        yield tuple(each for own, _ in way for each in own), tuple(each for _, own in way for each in own)


@functools.cache
def _dependencies(schema: Schema) -> list[tuple[Schema, Schema]]:
    """For each key that others depend on, what holds if it is there, and what if it is not."""
    return [
        (
            schema.beside(
                {"required": [key, *needs]}
                if isinstance(needs, list)
                else {"required": [key], "allOf": [needs]}
            ),
            schema.beside({"properties": {key: False}}),
        )
        for keyword in _DEPENDENCIES
        for key, needs in schema.keywords.get(keyword, {}).items()
    ]


def _ways_to_fail(case: Case, barred: Schema) -> list[Schema]:
    """Just one, if the case fails in that way already. That is so for the variants of a tagged union."""
    ways = []
    for way, is_free in _failures(case, barred):
        if is_free:
            return [way]
        ways.append(way)
    return ways


def _failures(case: Case, barred: Schema) -> Iterator[tuple[Schema, bool]]:
    """Only keywords that its draft knows count, since a validator finds no fault under the others."""
    keywords = {name: value for name, value in barred.keywords.items() if name in barred.document.keywords}
    if "$ref" in keywords:
        yield from _failures(case, barred.target)
        if "unevaluatedItems" not in barred.document.keywords:  # Older drafts ignore what stands beside it.
            return
    for keyword, value in keywords.items():
        if keyword == "allOf":
            yield from (failure for each in barred.each(keyword) for failure in _failures(case, each))
        elif keyword in ("required", "properties"):
            for key in value:
                yield _failure(barred, keyword, key), _fails_at(case, barred, keyword, key)
        elif keyword == "additionalProperties" and value is False:
            others = (key for key in case.keys if list(barred.for_key(key)) == [barred.below(keyword)])
            yield from ((_failure(barred, keyword, key), key in case.required) for key in others)
        elif _opposite(barred, keyword, "") is not None:
            yield _failure(barred, keyword, ""), keyword == "type" and not case.types & barred.types


def _fails_at(case: Case, barred: Schema, keyword: str, key: str) -> bool:
    if keyword == "required":
        return _is_ruled_out(case, key) or not (key in case.keys or case.is_open)
    if key not in case.required:
        return False
    other = barred.below(keyword, key)
    return all(
        not own.types & other.types if own.values is None else not any(map(other.accepts, own.values))
        for own in cases_of(case.for_key(key))
    )


@functools.cache
def _failure(barred: Schema, keyword: str, key: str) -> Schema:
    return barred.beside(_opposite(barred, keyword, key))


def _opposite(barred: Schema, keyword: str, key: str) -> Any:
    """A schema whose values all fail that keyword, at that key if it has keys; or None."""
    value = barred.keywords[keyword]
    match keyword:
        case "type":
            return {"type": _names(TYPES - barred.types)}
        case "enum" | "const":
            values = value if keyword == "enum" else [value]
            listed = {_KINDS.get(type(each), "integer") for each in values} - {"string"}
            others = {"type": _names(TYPES - listed), EXCEPT: [x for x in values if isinstance(x, str)]}
            truths = [truth for truth in (True, False) if not any(each is truth for each in values)]
            return {"anyOf": [others, {"enum": truths}]}
        case "required":
            return {"type": "object", "properties": {key: False}}
        case "properties":
            return {"type": "object", "required": [key], "properties": {key: {"not": value[key]}}}
        case "additionalProperties" if key:
            return {"type": "object", "required": [key]}
        case "items" if not barred.prefix and not isinstance(value, list):
            return {"type": "array", "minItems": 1, "items": {"not": value}}
        case "pattern":
            return {"type": "string", UNMATCHED: value}
        case "anyOf" | "oneOf":
            return {"allOf": [{"not": each} for each in value]}
        case "not":
            return value
        case _ if keyword in _OPPOSITES and not isinstance(value, bool):
            kind, opposite, step = _OPPOSITES[keyword]
            return {"type": kind, opposite: value + step}
    return None


def _names(types: frozenset[str]) -> list[str]:
    """Fractions go only with integers, since 1.0 is both."""
    return ["number" if name == "integer" and "fraction" in types else name for name in types - {"fraction"}]
