"""A JSON schema's parts, with their references and their validator. Nothing is ever fetched."""

import functools
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

import jsonschema
import referencing.exceptions
import referencing.jsonschema

from enbanc.constraints.formats import PATTERNS
from enbanc.constraints.patterns import matching
from enbanc.constraints.regular import Language, Unsupported

TYPES = frozenset(["null", "boolean", "integer", "fraction", "string", "array", "object"])
"""A number is an integer or a fraction."""
_DRAFTS = jsonschema.Draft202012Validator, jsonschema.Draft7Validator, jsonschema.Draft4Validator
"""A schema that names none is read by the first under which it is well formed."""
_FORMATS = jsonschema.FormatChecker(())
for _name, _pattern in PATTERNS.items():
    _FORMATS.checks(_name)(
        functools.partial(lambda p, x: not isinstance(x, str) or matching(p).has(x), _pattern)
    )


class Document:
    def __init__(self, root: Any, vetted: Callable[[str], str]) -> None:
        """`vetted` gives back each pattern that is used, or raises Unsupported."""
        self.vetted = vetted
        named = jsonschema.validators.validator_for(root, None) if _names_draft(root) else None
        if named is jsonschema.Draft3Validator:
            raise Unsupported("$schema: draft 3 is not supported")
        faults = []
        for draft in [named] if named else _DRAFTS:
            try:
                draft.check_schema(root, format_checker=None)
                break
            except jsonschema.SchemaError as error:
                faults.append(f"{error.message[:200]}, at #/{'/'.join(map(str, error.path))[:200]}")
        else:
            raise Unsupported(f"it is not a JSON schema: {faults[0]}")
        registry: referencing.Registry[Any] = referencing.Registry()
        self.keywords = draft.VALIDATORS.keys()
        self.validators = [draft({}, registry=registry, format_checker=each) for each in (None, _FORMATS)]
        self.specification = referencing.jsonschema.specification_with(draft.META_SCHEMA["$schema"])
        self.parts: dict[int, Schema] = {}
        resolver = registry.resolver_with_root(self.specification.create_resource(root))
        self.root = self.part(root, resolver, "#")

    def part(self, keywords: Any, resolver: Any, path: str) -> "Schema":
        """There is one for each object, so a recursive schema has only so many."""
        if isinstance(keywords, bool):
            keywords = _ANYTHING if keywords else _NOTHING
        if not isinstance(keywords, dict):
            raise Unsupported(f"{path[:200]} is not a schema")
        return self.parts.setdefault(id(keywords), Schema(keywords, self, resolver, path))


def _names_draft(root: Any) -> bool:
    return isinstance(root, dict) and isinstance(root.get("$schema"), str)


_ANYTHING: dict[str, Any] = {}
_NOTHING: dict[str, Any] = {"enum": []}


@dataclass(eq=False)
class Schema:
    keywords: dict[Any, Any]
    document: Document
    resolver: Any
    path: str

    def refusal(self, keyword: str, why: str = "it is not supported") -> Unsupported:
        return Unsupported(f"{keyword} at {self.path[:200]}: {why}")

    def below(self, keyword: str, *steps: str | int) -> "Schema":
        found = self.keywords[keyword]
        for step in steps:
            found = found[step]
        return self.beside(found, "/".join(map(str, (self.path, keyword, *steps))))

    def beside(self, keywords: Any, path: str = "") -> "Schema":
        """One within this, or one that is made up from its parts."""
        if known := self.document.parts.get(id(keywords)):
            return known
        resolver = self.resolver
        if isinstance(keywords, dict):
            resolver = resolver.in_subresource(self.document.specification.create_resource(keywords))
        return self.document.part(keywords, resolver, path or self.path)

    def each(self, keyword: str) -> list["Schema"]:
        return [self.below(keyword, at) for at in range(len(self.keywords.get(keyword, ())))]

    @functools.cached_property
    def target(self) -> "Schema":
        try:
            found = self.resolver.lookup(reference := self.keywords["$ref"])
        except referencing.exceptions.Unresolvable:
            raise self.refusal("$ref", "it names no part of this schema, and nothing is fetched") from None
        return self.document.part(found.contents, found.resolver, reference)

    @functools.cached_property
    def types(self) -> frozenset[str]:
        names = self.keywords.get("type", TYPES)
        names = {names} if isinstance(names, str) else set(names)
        return TYPES & (names | {"integer", "fraction"} if "number" in names else names)

    @property
    def values(self) -> list[Any] | None:
        """All that it lists, if it does."""
        return [self.keywords["const"]] if "const" in self.keywords else self.keywords.get("enum")

    def accepts(self, value: Any) -> bool:
        """Whether its user's validator does, be it one that checks formats or not."""
        checks = (
            each.descend(value, self.keywords, resolver=self.resolver) for each in self.document.validators
        )
        return all(next(errors, None) is None for errors in checks)

    def matching(self, keyword: str, pattern: str, *, loosely: bool = False) -> Language:
        try:
            return matching(self.document.vetted(pattern), search=True, loosely=loosely)
        except Unsupported as error:
            raise self.refusal(keyword, str(error)) from None

    def for_key(self, key: str) -> Iterator["Schema"]:
        """Those that bear on an object's value under that key."""
        patterns = self.keywords.get("patternProperties", ())
        matching = functools.partial(self.matching, "patternProperties")
        matched = any(matching(pattern).has(key) for pattern in patterns)
        doubtful = (pattern for pattern in patterns if matching(pattern, loosely=True).has(key))
        yield from (self.below("patternProperties", pattern) for pattern in doubtful)
        if key in self.keywords.get("properties", ()):
            yield self.below("properties", key)
        elif not matched and "additionalProperties" in self.keywords:
            yield self.below("additionalProperties")

    @functools.cached_property
    def prefix(self) -> list["Schema"]:
        """Those of an array's first items."""
        return self.each("items" if isinstance(self.keywords.get("items"), list) else "prefixItems")

    def for_item(self, index: int) -> Iterator["Schema"]:
        own, is_old = self.prefix[index : index + 1], isinstance(self.keywords.get("items"), list)
        yield from own
        rest = "additionalItems" if is_old else "items"
        if rest in self.keywords and not (own and (is_old or "prefixItems" in self.document.keywords)):
            yield self.below(rest)
