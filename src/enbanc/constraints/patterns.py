r"""Regular expressions as languages.

Python parses them. It and JavaScript differ over `\d`, `\w`, `\s`, `.` and `$`, and a user may check with
either. So a text matches only if it does in both, and fails to match only if it does in neither.
"""

import functools
import re
import warnings
from collections.abc import Iterable, Iterator, Sequence
from re import _constants as op  # type: ignore[attr-defined]
from re import _parser  # type: ignore[attr-defined]
from typing import Any

from enbanc.constraints.automaton import MAX_STATES
from enbanc.constraints.regular import ANY_TEXT, LAST_CHARACTER, Language, Unsupported, split, too_large

_Ranges = Sequence[tuple[int, int]]
_Parsed = Sequence[tuple[Any, Any]]
_BLANKS = " \t\n\v\f\r\xa0\u1680\u2028\u2029\u202f\u205f\u3000\ufeff"
_CLASSES: dict[str, _Ranges] = {
    "DIGIT": [(48, 57)],
    "WORD": [(48, 57), (65, 90), (95, 95), (97, 122)],
    "SPACE": [(0x2000, 0x200A), *((ord(each),) * 2 for each in _BLANKS)],
}
_OTHER_SCRIPTS = 0x2C0
_MOSTLY_LETTERS = [
    (_OTHER_SCRIPTS, 0x1FFF),
    (0x203F, 0x2040),
    (0x2070, 0x209F),
    (0x2100, 0x2FFF),
    (0x3005, LAST_CHARACTER),
]
_LINE_ENDS = [(ord(each),) * 2 for each in "\n\r\u2028\u2029"]
_EVERYTHING = [(0, LAST_CHARACTER)]
_STARTS, _ENDS = (op.AT_BEGINNING, op.AT_BEGINNING_STRING), (op.AT_END, op.AT_END_STRING)
_LOOKS = op.ASSERT, op.ASSERT_NOT
_REFUSED = {
    op.AT: "a word boundary",
    op.GROUPREF: "a backreference",
    **dict.fromkeys(_LOOKS, "looking behind, or looking ahead anywhere but at the start"),
}
_NAMED_GROUP = re.compile(r"(?<!\\)\(\?<(?=\w+>)")
"""As JavaScript spells one."""
_POSIX_CLASS = re.compile(r"\[:\^?[a-z]{4,6}:\]")


@functools.lru_cache(maxsize=1024)
def matching(pattern: str, *, search: bool = False, loosely: bool = False) -> Language:
    """The texts that it matches whole or, with `search`, anywhere. `loosely`, one dialect is enough."""
    if posix := _POSIX_CLASS.search(pattern):
        raise Unsupported(f"{posix[0]} is not supported")
    try:
        with warnings.catch_warnings(action="ignore"):
            parsed = _parser.parse(_NAMED_GROUP.sub("(?P<", pattern))
    except (re.error, OverflowError) as error:
        raise Unsupported(f"it is not a regular expression: {error}") from None
    flags, items, language = parsed.state.flags, list(parsed), ANY_TEXT
    at = int(bool(items) and items[0][0] is op.AT and items[0][1] in _STARTS)
    while (at or not search) and at < len(items) and items[at][0] in _LOOKS and items[at][1][0] > 0:
        kind, (_, ahead) = items.pop(at)
        is_loose = loosely == (kind is op.ASSERT)
        seen = _Machine(ahead, flags, anywhere=False, open_end=True, loosely=is_loose).language()
        language = language.both(seen) if kind is op.ASSERT else language.without(seen)
    return language.both(_Machine(items, flags, anywhere=search, open_end=search, loosely=loosely).language())


def _others(ranges: _Ranges) -> _Ranges:
    moves = [(0, LAST_CHARACTER, False), *((first, last, True) for first, last in ranges)]
    return [(first, last) for first, last, covering in split(moves) if True not in covering]


@functools.cache
def _in_python(name: str, *, generously: bool) -> _Ranges:
    """Its letters lie in 700 ranges, which would swell an automaton. So it errs on the side that is safe."""
    end = _OTHER_SCRIPTS if name == "WORD" else LAST_CHARACTER + 1
    runs = re.finditer(rf"\{name[0].lower()}+", "".join(map(chr, range(end))))
    return [(run.start(), run.end() - 1) for run in runs] + _MOSTLY_LETTERS * (name == "WORD" and generously)


@functools.lru_cache(maxsize=1024)
def _members(items: _Parsed, *, loosely: bool) -> _Ranges:
    moves: list[tuple[int, int, bool]] = []
    is_negated = items[0][0] is op.NEGATE
    generously = loosely ^ is_negated ^ ((op.CATEGORY, op.CATEGORY_NOT_WORD) in items)
    for is_python in False, True:
        ranges: list[tuple[int, int]] = []
        for kind, value in items:
            if kind is op.CATEGORY:
                name, is_opposite = value.name.rpartition("_")[2], "_NOT_" in value.name
                own = _in_python(name, generously=generously) if is_python else _CLASSES[name]
                ranges += _others(own) if is_opposite else own
            elif kind is not op.NEGATE:
                ranges.append(value if kind is op.RANGE else (value, value))
        moves += [(*each, is_python) for each in (_others(ranges) if is_negated else ranges)]
    return _others(_others([(a, b) for a, b, dialects in split(moves) if loosely or len(dialects) == 2]))


class _Machine:
    """Thompson's automaton for a parsed expression."""

    def __init__(self, items: _Parsed, flags: int, *, anywhere: bool, open_end: bool, loosely: bool) -> None:
        self._is_loose = loosely
        self._moves: list[list[tuple[int, int, int]]] = []
        self._leaps: list[list[tuple[int, Any]]] = []
        """For each state, those that it reaches with no character, each with any anchor that must hold."""
        start, self._is_open = self._new(), open_end
        self._end = self._leap(self._sequence(items, flags, self._leap(start)))
        self._moves[start] += [(0, LAST_CHARACTER, start)] * anywhere
        self._moves[self._end] += [(0, LAST_CHARACTER, self._end)] * open_end

    def language(self) -> Language:
        def moves(key: tuple[frozenset[int], bool]) -> Iterator[tuple[int, int, tuple[frozenset[int], bool]]]:
            for first, last, targets in split(move for state in key[0] for move in self._moves[state]):
                yield first, last, (following(targets), False)

        @functools.cache
        def following(targets: frozenset[int]) -> frozenset[int]:
            reached = self._reached(targets, ())
            return frozenset([self._end]) if self._is_open and self._end in reached else reached

        def accepts(key: tuple[frozenset[int], bool]) -> bool:
            return self._end in self._reached(key[0], _ENDS + _STARTS * key[1])

        return Language.explore((self._reached([0], _STARTS), True), moves, accepts)

    def _reached(self, states: Iterable[int], anchors: tuple[Any, ...]) -> frozenset[int]:
        found = set(waiting := list(states))
        while waiting:
            for state, anchor in self._leaps[waiting.pop()]:
                if state not in found and (anchor is None or anchor in anchors):
                    found.add(state)
                    waiting.append(state)
        return frozenset(found)

    def _new(self) -> int:
        if len(self._moves) > 4 * MAX_STATES:
            raise too_large()
        self._moves.append([])
        self._leaps.append([])
        return len(self._moves) - 1

    def _leap(self, *sources: int, anchor: Any = None) -> int:
        target = self._new()
        for source in sources:
            self._leaps[source].append((target, anchor))
        return target

    def _sequence(self, items: _Parsed, flags: int, state: int) -> int:
        """Returns the state after it."""
        if flags & (re.IGNORECASE | re.MULTILINE | re.LOCALE):
            raise Unsupported("the flags i and m are not supported")
        for kind, value in items:
            state = self._item(kind, value, flags, state)
        return state

    def _item(self, kind: Any, value: Any, flags: int, state: int) -> int:
        if kind is op.SUBPATTERN:
            return self._sequence(value[3], (flags | value[1]) & ~value[2], state)
        if kind is op.BRANCH:
            return self._leap(*(self._sequence(each, flags, state) for each in value[1]))
        if kind in (op.MAX_REPEAT, op.MIN_REPEAT):
            return self._repeat(value[0], value[1], value[2], flags, state)
        if kind is op.AT and value in _STARTS + _ENDS:
            if self._is_loose and value is op.AT_END:  # To Python it also comes before a last line feed.
                state = self._leap(state, self._item(op.LITERAL, ord("\n"), flags, state))
            return self._leap(state, anchor=value)
        if kind in (op.LITERAL, op.NOT_LITERAL):
            ranges = [(value, value)] if kind is op.LITERAL else _others([(value, value)])
        elif kind is op.ANY:
            ranges = (
                _EVERYTHING
                if flags & re.DOTALL
                else _others(_LINE_ENDS[:1] if self._is_loose else _LINE_ENDS)
            )
        elif kind is op.IN:
            ranges = _members(tuple(value), loosely=self._is_loose)
        else:
            raise Unsupported(f"{_REFUSED.get(kind, kind.name.lower().replace('_', ' '))} is not supported")
        target = self._new()
        self._moves[state] += [(first, last, target) for first, last in ranges]
        return target

    def _repeat(self, least: int, most: int, items: _Parsed, flags: int, state: int) -> int:
        for _ in range(least):
            state = self._leap(self._sequence(items, flags, state))
        ends = [self._leap(state)]
        if most is op.MAXREPEAT:
            self._leaps[self._sequence(items, flags, ends[0])].append((ends[0], None))
        for _ in range(0 if most is op.MAXREPEAT else most - least):
            ends.append(self._leap(self._sequence(items, flags, ends[-1])))
        return self._leap(*ends)


_LETTER = "0-9A-Za-z\xc0-\xd6\xd8-\xf6\xf8-\u052f"
"""Of the scripts that put spaces between words: Latin, Greek and Cyrillic."""


def endings_after(text: str, words: Sequence[str]) -> tuple[str, ...]:
    """The rest of each word that the text's last characters have begun."""
    endings, last = [], text[-1:].lower()
    for word in words:
        for size in (
            at for at, each in enumerate(word[: min(len(text), len(word) - 1)], 1) if each.lower() == last
        ):
            is_begun = all(own in (each, each.upper()) for own, each in zip(text[-size:], word, strict=False))
            if is_begun and not re.fullmatch(f"[{_LETTER}]{{2}}", text[-size - 1 : -size] + word[0]):
                endings.append(word[size:])
    return tuple(endings)


def avoiding(words: Sequence[str], endings: Sequence[str] = ()) -> Language:
    """The texts with none of these as a whole word. A small letter stands for its capital too.

    Nor does any start with one of the `endings`.
    """
    edges: dict[tuple[str, bool], list[str]] = {}
    for word, before in [*((each, "") for each in words), *((each, "^") for each in endings)]:
        spelt = "".join(
            f"[{c}{c.upper()}]" if c.islower() and len(c.upper()) == 1 else re.escape(c) for c in word
        )
        starts, ends = (bool(re.match(f"[{_LETTER}]", end)) for end in (word[0], word[-1]))
        edges.setdefault((before or f"(?:^|[^{_LETTER}])" * starts, ends), []).append(spelt)
    patterns = (
        before + f"(?:{'|'.join(spelt)})" + f"(?:$|[^{_LETTER}])" * ends
        for (before, ends), spelt in edges.items()
    )
    return matching("|".join(patterns), search=True).complement(inside=True) if words else ANY_TEXT
