"""Regular languages over characters, and what can be done with them."""

import bisect
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from typing import NamedTuple, TypeVar

from enbanc.constraints.automaton import ACCEPTS, INSIDE, MAX_STATES, Edge, State

LAST_CHARACTER = 0x10FFFF
_Key = TypeVar("_Key", bound=Hashable)
_MOST_MERGINGS = 12


class Unsupported(ValueError):
    """What was asked cannot be enforced. Its message is for whoever asked."""


def too_large() -> Unsupported:
    return Unsupported("it is too large or too ambiguous to enforce")


def split(moves: Iterable[tuple[int, int, _Key]]) -> Iterator[tuple[int, int, frozenset[_Key]]]:
    """Ranges that may overlap, as ranges that do not. They are in order, and each has all that covers it."""
    begun, ended = defaultdict[int, list[_Key]](list), defaultdict[int, list[_Key]](list)
    for first, last, key in moves:
        begun[first].append(key)
        ended[last + 1].append(key)
    covering: dict[_Key, int] = {}
    start = 0
    for place in sorted(begun.keys() | ended.keys()):
        if covering:
            yield start, place - 1, frozenset(covering)
        for key in begun.get(place, ()):
            covering[key] = covering.get(key, 0) + 1
        for key in ended.get(place, ()):
            if left := covering.pop(key) - 1:
                covering[key] = left
        start = place


def tidied(states: Sequence[State], alive: Sequence[bool]) -> list[State]:
    """Only those that are alive and can be reached, with equal ones merged, in the order of a walk.

    That is not always the least automaton, which would take far longer to find.
    """
    names = list(range(len(states)))
    for _ in range(_MOST_MERGINGS):
        seen: dict[object, int] = {}
        before = names.copy()
        for number in reversed(range(len(states))):
            if alive[number] and names[number] == number:
                edges = tuple(_joined(states[number].edges, names, alive))
                names[number] = seen.setdefault((edges, states[number][1:]), number)
        names = [names[name] for name in names]
        if names == before:
            break
    numbers: dict[int, int] = {}
    waiting, kept = [names[0]], []
    while waiting:
        if (name := waiting.pop()) not in numbers:
            numbers[name] = len(numbers)
            kept.append(state := states[name]._replace(edges=_joined(states[name].edges, names, alive)))
            waiting += [each for edge in reversed(state.edges) for each in (edge.callee, edge.target) if each]
    numbers[0] = 0
    return [
        state._replace(edges=[Edge(a, b, numbers[to], numbers[callee]) for a, b, to, callee in state.edges])
        for state in kept
    ]


def _joined(edges: Sequence[Edge], names: Sequence[int], alive: Sequence[bool]) -> list[Edge]:
    kept: list[Edge] = []
    for first, last, target, callee in edges:
        if alive[target] and alive[callee]:
            goal = names[target], callee and names[callee]
            if kept and kept[-1].last + 1 == first and kept[-1][2:] == goal:
                first = kept.pop().first
            kept.append(Edge(first, last, *goal))
    return kept


class Language(NamedTuple):
    """A deterministic automaton whose edges are ranges of characters. Every state can reach an end."""

    states: Sequence[State]

    @staticmethod
    def explore(
        start: _Key, moves: Callable[[_Key], Iterable[tuple[int, int, _Key]]], flags: Callable[[_Key], int]
    ) -> "Language":
        """A state's `moves` must be in order, and must not overlap."""
        keys, numbers, states = [start], {start: 0}, list[State]()
        sources = defaultdict[int, list[int]](list)
        for source, key in enumerate(keys):
            edges = []
            for first, last, following in moves(key):
                if (target := numbers.setdefault(following, len(keys))) == len(keys):
                    keys.append(following)
                edges.append(Edge(first, last, target))
                sources[target].append(source)
            if len(keys) > MAX_STATES:
                raise too_large()
            states.append(State(edges, flags(key)))
        alive = [bool(state.flags & ACCEPTS) for state in states]
        waiting = [number for number, accepts in enumerate(alive) if accepts]
        while waiting:
            for source in sources.pop(waiting.pop(), ()):
                if not alive[source]:
                    alive[source] = True
                    waiting.append(source)
        return Language(tidied(states, alive)) if alive[0] else EMPTY

    @staticmethod
    def of(texts: Iterable[str]) -> "Language":
        edges, ends = defaultdict[int, dict[int, int]](dict), set[int]()
        count = 1
        for text in texts:
            state = 0
            for character in text:
                state = edges[state].setdefault(ord(character), count)
                count += state == count
            ends.add(state)
        return Language.explore(
            0, lambda state: [(c, c, to) for c, to in sorted(edges[state].items())], ends.__contains__
        )

    @staticmethod
    def at_least(length: int) -> "Language":
        return Language.explore(0, lambda n: [(0, LAST_CHARACTER, min(n + 1, length))], length.__eq__)

    def __bool__(self) -> bool:
        return self is not EMPTY

    def has(self, text: str) -> bool:
        state = self.states[0]
        for code in map(ord, text):
            at = bisect.bisect_left(state.edges, code, key=lambda edge: edge.last)
            if at == len(state.edges) or code < state.edges[at].first:
                return False
            state = self.states[state.edges[at].target]
        return bool(state.flags & ACCEPTS)

    def both(self, other: "Language") -> "Language":
        if other is ANY_TEXT or self is ANY_TEXT:
            return self if other is ANY_TEXT else other

        def moves(pair: tuple[int, int]) -> Iterator[tuple[int, int, tuple[int, int]]]:
            ours, theirs, at = self.states[pair[0]].edges, other.states[pair[1]].edges, 0
            for first, last, target, _ in ours:
                while at < len(theirs) and theirs[at].last < first:
                    at += 1
                for edge in theirs[at:]:
                    if edge.first > last:
                        break
                    yield max(first, edge.first), min(last, edge.last), (target, edge.target)

        def flags(pair: tuple[int, int]) -> int:
            ours, theirs = self.states[pair[0]].flags, other.states[pair[1]].flags
            return ours & theirs & ACCEPTS | (ours | theirs) & INSIDE

        return Language.explore((0, 0), moves, flags)

    def complement(self, *, inside: bool = False) -> "Language":
        """With `inside`, no token should end where the text so far is in this language."""

        def moves(state: int) -> Iterator[tuple[int, int, int]]:
            start = 0
            for first, last, target, _ in self.states[state].edges if state >= 0 else ():
                if start < first:
                    yield start, first - 1, -1
                yield first, last, target
                start = last + 1
            if start <= LAST_CHARACTER:
                yield start, LAST_CHARACTER, -1

        def flags(state: int) -> int:
            return INSIDE * inside if state >= 0 and self.states[state].flags & ACCEPTS else ACCEPTS

        return Language.explore(0, moves, flags)

    def without(self, other: "Language") -> "Language":
        return self.both(other.complement())


EMPTY = Language([State(())])
ANY_TEXT = Language([State([Edge(0, LAST_CHARACTER, 0)], ACCEPTS)])
