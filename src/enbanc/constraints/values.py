"""The network for the JSON texts that fit a schema.

They have one layout, with a space after each comma and colon and no other white space. So a model cannot
write blanks for ever, and all that lies between two values is forced.
"""

import itertools
import json
import operator
from collections.abc import Callable, Hashable, Iterator
from decimal import Decimal
from typing import Any

from enbanc.constraints.automaton import COUNTS, MAX_STATES, NO_LIMIT
from enbanc.constraints.cases import EXCEPT, UNMATCHED, Case, cases_of
from enbanc.constraints.formats import LONGEST, PATTERNS, RANGES
from enbanc.constraints.hidden import Hidden
from enbanc.constraints.network import Node, Rule, embed, write
from enbanc.constraints.numbers import Bound, numbers
from enbanc.constraints.patterns import matching
from enbanc.constraints.regular import ANY_TEXT, Language, too_large
from enbanc.constraints.schemas import Schema
from enbanc.constraints.spelling import in_json
from enbanc.domain.literals import BOUNDS

_Schemas = tuple[Schema, ...]
_REFUSED = {
    "array": ("contains", "unevaluatedItems"),
    "object": ("unevaluatedProperties",),
}
_OWN = {
    "array": {"items", "prefixItems", "minItems", "maxItems", "uniqueItems", *_REFUSED["array"]},
    "object": {
        *("properties", "patternProperties", "additionalProperties", "propertyNames", "required"),
        *("minProperties", "maxProperties", *_REFUSED["object"]),
    },
}
_MOST_UNIQUE = 10


class Values:
    def __init__(self, hidden: Hidden) -> None:
        """Bad words are kept out of every string but the keys that a schema names."""
        self._hidden, self._prose = hidden, hidden.prose
        self._rules: dict[Hashable, Rule] = {}
        self._unbuilt: list[tuple[Callable[[Case, Rule], None], Case, Rule]] = []

    def lead(self, start: Node, schemas: _Schemas, end: Node) -> None:
        """Lead from `start` to `end` through any value that fits them all."""
        self._value(start, schemas, end)
        while self._unbuilt:
            build, case, rule = self._unbuilt.pop()
            build(case, rule)

    def _value(self, start: Node, schemas: _Schemas, end: Node) -> None:
        for case in cases_of(tuple(dict.fromkeys(schemas))):
            if case.values is not None:
                for value in filter(self._is_prose, self._hidden.sent(list(case.values))):
                    write(start, _spelt(value), end)
                continue
            types = case.types
            for word in [b"null"] * ("null" in types) + [b"true", b"false"] * ("boolean" in types):
                write(start, word, end)
            if "integer" in types:
                self._hidden.sent([value for name in BOUNDS for value in case.given(name)])
                embed(start, _numbers(case), end)
            if "string" in types and operator.le(*_lengths(case)):
                start.calls.append((self._string(case), end))
            for kind, opener, build in ("array", "[", self._array), ("object", "{", self._object):
                if kind in types:
                    start.calls.append((self._container(case, kind, opener, build), end))

    def _is_prose(self, value: Any) -> bool:
        if isinstance(value, dict | list):
            return all(map(self._is_prose, value.values() if isinstance(value, dict) else value))
        return not isinstance(value, str) or self._prose.has(value)

    def _string(self, case: Case) -> Rule:
        least, most = _lengths(case)
        key = least, most, repr([case.given(each) for each in ("pattern", "format", EXCEPT, UNMATCHED)])
        if key not in self._rules:
            own, closing = self._strings(case), Node()
            is_free = own is ANY_TEXT and least <= 1 and most == NO_LIMIT
            language = own.both(self._prose).both(ANY_TEXT if is_free else self._hidden.unchanged)
            is_plain = language is ANY_TEXT
            rule = self._rules[key] = Rule(ord('"'), least * is_plain, most)
            language = language if is_plain or not least else language.both(Language.at_least(least))
            embed(rule.start, language, closing, in_json, counted=rule.least > 0 or most < NO_LIMIT)
            if not (is_free or any(case.given(EXCEPT))):
                names = self._hidden.placeholders(lambda text: least <= len(text) <= most and own.has(text))
                embed(rule.start, names.both(self._prose), closing, in_json)
            write(closing, b'"', rule.end)
        return self._rules[key]

    def _container(self, case: Case, kind: str, opener: str, build: Callable[[Case, Rule], None]) -> Rule:
        case = Case(tuple(schema for schema in case.schemas if _OWN[kind] & schema.keywords.keys()))
        for schema, keyword in itertools.product(case.schemas, _REFUSED[kind]):
            if keyword in schema.keywords:
                raise schema.refusal(keyword)
        if (key := (kind, case.schemas)) not in self._rules:
            self._rules[key] = Rule(ord(opener))
            self._unbuilt.append((build, case, self._rules[key]))
            if len(self._rules) > MAX_STATES // 8:
                raise too_large()
        return self._rules[key]

    def _array(self, case: Case, rule: Rule) -> None:
        """Its commas are counted."""
        least, most = _within(case, "minItems", "maxItems")
        if not least and most >= 0:
            write(rule.start, b"]", rule.end)
        if most < max(least, 1):
            return
        if least > MAX_STATES // 8:
            raise too_large()
        if any(case.given("uniqueItems")) and most > 1:
            self._unique_items(case, rule, least, most)
            return
        rule.most = most - (most < NO_LIMIT)
        rule.start.leaps.append(before := Node())
        last = max(least - 1, *(len(schema.prefix) for schema in case.schemas), 0)
        for index in range(last + 1):
            self._value(before, _for_item(case, index), after := Node())
            if index + 1 >= least:
                write(after, b"]", rule.end)
            comma = write(after, b",", Node(COUNTS * (most < NO_LIMIT)))
            before = write(comma, b" ", before if index == last else None)

    def _unique_items(self, case: Case, rule: Rule, least: int, most: int) -> None:
        """There is a node for each set of the values so far."""
        cases = cases_of(_for_item(case, 0))
        listed = self._hidden.sent([value for each in cases for value in each.values or ()])
        values = {_spelt(value): value for value in listed if self._is_prose(value)}
        is_listed = all(each.values is not None for each in cases) and not any(x.prefix for x in case.schemas)
        if (
            not is_listed
            or len(values) > _MOST_UNIQUE
            or not all(isinstance(x, str) for x in values.values())
        ):
            schema = next(schema for schema in case.schemas if schema.keywords.get("uniqueItems"))
            raise schema.refusal(
                "uniqueItems", f"it is supported only for an enum of up to {_MOST_UNIQUE} strings"
            )
        nodes = [Node() for _ in range(1 << len(values))]
        for used, node in enumerate(nodes):
            if used and used.bit_count() >= least:
                write(node, b"]", rule.end)
            before = write(node, b", ") if used else rule.start
            for bit, text in enumerate(values if used.bit_count() < most else ()):
                if not used >> bit & 1:
                    write(before, text, nodes[used | 1 << bit])

    def _object(self, case: Case, rule: Rule) -> None:
        """Its keys come in the schema's order, and then any others."""
        required, named = set(case.required), _for_names(case)
        keys = [key for key in case.keys if all(schema.accepts(key) for schema in named)]
        if not required <= set(keys):
            return
        others = list(self._other_keys(case)) if case.is_open else []
        least, most = _within(case, "minProperties", "maxProperties")
        if least > max(len(required), 1):
            raise _with(case, "minProperties").refusal("minProperties", "above 1, that many must be required")
        if most < len(keys) + NO_LIMIT * bool(others) and most < NO_LIMIT and (required or not most):
            raise _with(case, "maxProperties").refusal("maxProperties", "it cannot be 0, or go with required")
        rule.most = most - (most < NO_LIMIT)

        def follow(after: Node, following: Node, *, may_end: bool) -> None:
            write(write(after, b",", Node(COUNTS * (most < NO_LIMIT))), b" ", following)
            if may_end:
                write(after, b"}", rule.end)

        rest, after = Node(), Node()
        for language, schemas in others:
            embed(write(rest, b'"'), language, closing := Node(), in_json)
            self._value(write(closing, b'": '), schemas, after)
        follow(after, rest, may_end=True)
        may_end = True
        for key in reversed(keys):
            here = Node(leaps=[] if key in required else [rest])
            self._value(
                write(here, _spelt(self._hidden.sent(key)) + b": "), case.for_key(key), after := Node()
            )
            follow(after, rest, may_end=may_end)
            rest, may_end = here, may_end and key not in required
        rule.start.leaps.append(rest)
        if may_end and not least:
            write(rule.start, b"}", rule.end)

    def _strings(self, case: Case) -> Language:
        """But for their lengths."""
        language = ANY_TEXT
        for schema in case.schemas:
            keywords = schema.keywords
            if "format" in keywords:
                if keywords["format"] not in PATTERNS:
                    raise schema.refusal("format", f"{keywords['format']!r:.60} is not supported")
                language = language.both(matching(PATTERNS[keywords["format"]]))
            if "pattern" in keywords:
                language = language.both(schema.matching("pattern", keywords["pattern"]))
            if UNMATCHED in keywords:
                language = language.without(schema.matching("pattern", keywords[UNMATCHED], loosely=True))
            if keywords.get(EXCEPT):
                language = language.without(Language.of(self._hidden.visible(keywords[EXCEPT])))
        return language

    def _names(self, case: Case) -> Language:
        """The keys that `propertyNames` allows."""
        barred = ANY_TEXT
        for each in cases_of(_for_names(case)):
            if each.values is not None:
                listed = [value for value in each.values if isinstance(value, str)]
                barred = barred.without(Language.of(self._hidden.sent(listed)))
            elif "string" in each.types:
                least, most = _lengths(each)
                own = self._strings(each).both(Language.at_least(least))
                barred = barred.without(own.without(Language.at_least(most + 1)) if most < NO_LIMIT else own)
        return barred.complement()

    def _other_keys(self, case: Case) -> Iterator[tuple[Language, _Schemas]]:
        """The keys that it does not name, in groups whose values have the same schemas."""
        taken, names = self._hidden.sent(case.keys), self._names(case).both(self._prose)
        if taken != case.keys:  # The firms could not keep one from being the same as a hidden key.
            return iter(())
        if case.given("patternProperties") or case.given("propertyNames"):
            names = names.both(self._hidden.unchanged)
        groups: list[tuple[Language, _Schemas]] = [(names.without(Language.of(taken)), ())]
        for schema in case.schemas:
            parts = [(language, schemas, False) for language, schemas in groups]
            for pattern in schema.keywords.get("patternProperties", ()):
                matched = schema.matching("patternProperties", pattern)
                doubtful = schema.matching("patternProperties", pattern, loosely=True)
                own = schema.below("patternProperties", pattern)
                inside = [(language.both(matched), (*schemas, own), True) for language, schemas, _ in parts]
                outside = [
                    (language.without(doubtful), schemas, is_met) for language, schemas, is_met in parts
                ]
                parts = [part for part in inside + outside if part[0]]
            rest = (
                (schema.below("additionalProperties"),) if "additionalProperties" in schema.keywords else ()
            )
            groups = [
                (language, schemas if is_met else schemas + rest) for language, schemas, is_met in parts
            ]
        return (group for group in groups if group[0] and cases_of(group[1]))


def _for_names(case: Case) -> _Schemas:
    return tuple(each.below("propertyNames") for each in case.schemas if "propertyNames" in each.keywords)


def _spelt(value: Any) -> bytes:
    return json.dumps(value, ensure_ascii=False).encode()


def _with(case: Case, keyword: str) -> Schema:
    return next(schema for schema in case.schemas if keyword in schema.keywords)


def _within(case: Case, least: str, most: str) -> tuple[int, int]:
    return int(min(max([0, *case.given(least)]), NO_LIMIT)), int(min([NO_LIMIT, *case.given(most)]))


def _lengths(case: Case) -> tuple[int, int]:
    least, most = _within(case, "minLength", "maxLength")
    return least, min([most, *(LONGEST.get(name, most) for name in case.given("format"))])


def _for_item(case: Case, index: int) -> _Schemas:
    return tuple(each for schema in case.schemas for each in schema.for_item(index))


def _numbers(case: Case) -> Language:
    bounds: list[tuple[Any, bool, bool]] = []
    for keywords in (schema.keywords for schema in case.schemas):
        for name, exclusive in ("minimum", "exclusiveMinimum"), ("maximum", "exclusiveMaximum"):
            if name in keywords:  # In draft 4 the other is a switch for this one.
                bounds.append((keywords[name], name == "minimum", keywords.get(exclusive) is True))
            if not isinstance(keywords.get(exclusive, False), bool):
                bounds.append((keywords[exclusive], name == "minimum", True))
    ranges = [RANGES[name] for name in case.given("format") if name in RANGES]
    bounds += [(each, each == low, False) for low, high in ranges for each in (low, high)]
    return numbers(
        whole="fraction" not in case.types or bool(ranges),
        bounds=frozenset(Bound(Decimal(repr(value)), *rest) for value, *rest in bounds),
        steps=frozenset(Decimal(repr(step)) for step in case.given("multipleOf")),
    )
