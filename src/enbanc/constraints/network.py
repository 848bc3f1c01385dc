"""A grammar as a network of states over bytes, and the deterministic automaton for it.

A *rule* is a part of the network that others call, such as a JSON string. It starts with one known byte, and
its last byte shows that it has ended. Where one rule alone could come next, the automaton calls it. Where
there are rivals, as under `anyOf`, their states are copied in until the text has told them apart.
"""

import functools
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from enbanc.constraints.automaton import (
    ACCEPTS,
    COUNTS,
    INSIDE,
    MAX_DEPTH,
    MAX_EDGES,
    MAX_STATES,
    NO_CALL,
    NO_LIMIT,
    RETURNS,
    Edge,
    State,
)
from enbanc.constraints.regular import Language, split, tidied, too_large
from enbanc.constraints.spelling import Spelling, in_utf8, literal


@dataclass(eq=False, slots=True)
class Node:
    flags: int = 0
    moves: list[tuple[int, int, "Node"]] = field(default_factory=list)
    leaps: list["Node"] = field(default_factory=list)
    """Those that it reaches with no byte."""
    calls: list[tuple["Rule", "Node"]] = field(default_factory=list)
    """Each with the node that follows it."""


@dataclass(eq=False, slots=True)
class Rule:
    """Nodes that have `COUNTS` may be passed between `least` and `most` times on the way through it.

    `least` is right only if every node but the last can pass any number more, and can then end.
    """

    opener: int
    least: int = 0
    most: int = NO_LIMIT
    start: Node = field(default_factory=Node)
    """It follows the `opener`."""
    end: Node = field(default_factory=lambda: Node(RETURNS))


def write(start: Node, text: bytes, end: Node | None = None) -> Node:
    """Lead from `start` through a text, which must not be empty. Returns the node after it."""
    start.leaps.append(_before(literal(text), end := end or Node(), {}))
    return end


def embed(
    start: Node,
    language: Language,
    end: Node,
    spell: Callable[[int, int], list[Spelling]] = in_utf8,
    *,
    counted: bool = False,
) -> None:
    """Lead from `start` to `end` through any text of a language. If `counted`, each character counts."""
    nodes = [Node(state.flags & INSIDE, leaps=[end] * (state.flags & ACCEPTS)) for state in language.states]
    doors = [Node(COUNTS, leaps=[node]) for node in nodes] if counted else nodes
    tails: dict[tuple[Spelling, Node], Node] = {}
    for node, state in zip(nodes, language.states, strict=True):
        for first, last, target, _ in state.edges:
            for spelling in spell(first, last):
                node.moves += [(*each, _before(spelling[1:], doors[target], tails)) for each in spelling[0]]
    start.leaps.append(nodes[0])


def _before(spelling: Spelling, end: Node, tails: dict[tuple[Spelling, Node], Node]) -> Node:
    for step in reversed(spelling):
        if (key := ((step,), end)) not in tails:
            tails[key] = Node(moves=[(first, last, end) for first, last in step])
        end = tails[key]
    return end


class _Copy(NamedTuple):
    """A rule whose states are copied in. Its count is then a part of the automaton's state."""

    rule: Rule
    counted: int
    back: Node
    outer: "_Copy | None"


_Thread = tuple[Node, _Copy | None]
_Key = tuple[frozenset[_Thread], int, Rule | None]
"""A state of the automaton: its threads, its flags, and the rule that it was called for."""


def _reached(threads: Collection[_Thread], rule: Rule | None) -> _Key:
    waiting, seen, kept, flags = list(threads), set(threads), [], 0
    while waiting:
        node, copy = waiting.pop()
        following = []
        if copy and node.flags & COUNTS:
            count = copy.counted + 1
            if count > copy.rule.most:
                continue
            copy = copy._replace(counted=min(count, copy.rule.least) if copy.rule.most == NO_LIMIT else count)
        if copy and node.flags & RETURNS and copy.counted >= copy.rule.least:
            following = [(copy.back, copy.outer)]
        flags |= node.flags & INSIDE if copy else node.flags
        if node.moves or node.calls:
            kept.append((node, copy))
        for thread in following or [(each, copy) for each in node.leaps]:
            if thread not in seen:
                seen.add(thread)
                waiting.append(thread)
    return frozenset(kept), flags, rule


def _edges(key: _Key) -> Iterator[tuple[int, int, frozenset[_Thread], Rule | None]]:
    """For each range of bytes, the threads after it; or those to return to, and the rule to call."""
    moves: list[tuple[int, int, tuple[Node, _Copy | None, Rule | None]]] = []
    for node, copy in key[0]:
        moves += [(first, last, (target, copy, None)) for first, last, target in node.moves]
        moves += [(rule.opener, rule.opener, (back, copy, rule)) for rule, back in node.calls]
    for first, last, ways in split(moves):
        if len(rules := {rule for *_, rule in ways}) == 1:
            yield first, last, frozenset(way[:2] for way in ways), rules.pop()
        else:
            copied = (
                (rule.start, _Copy(rule, 0, to, copy)) if rule else (to, copy) for to, copy, rule in ways
            )
            yield first, last, frozenset(copied), None


def determinized(start: Node, alphabet: Collection[int]) -> list[State]:
    """No states at all if it has no text. Every other can reach an end, by the bytes of the `alphabet`."""
    keys, numbers = [_reached([(start, None)], None)], dict[_Key, int]()
    runs = list(_runs(alphabet))

    @functools.cache
    def number_of(threads: frozenset[_Thread], rule: Rule | None) -> int:
        if (number := numbers.setdefault(key := _reached(threads, rule), len(keys))) == len(keys):
            keys.append(key)
        return number

    states, total = list[State](), 0
    for key in keys:
        _, flags, rule = key
        edges = []
        for first, last, threads, called in _edges(key):
            callee = number_of(frozenset([(called.start, None)]), called) if called else NO_CALL
            parts = (
                (max(first, low), min(last, high)) for low, high in runs if low <= last and first <= high
            )
            edges += [Edge(*part, number_of(threads, rule), callee) for part in parts]
        least, most = (rule.least * bool(flags & RETURNS), rule.most) if rule else (0, NO_LIMIT)
        states.append(State(edges, flags, least, most))
        if len(keys) > MAX_STATES or (total := total + len(edges)) > MAX_EDGES:
            raise too_large()
    return _without_dead_ends(states)


def _runs(alphabet: Collection[int]) -> Iterator[tuple[int, int]]:
    firsts = (byte for byte in sorted(alphabet) if byte - 1 not in alphabet)
    return zip(firsts, (byte for byte in sorted(alphabet) if byte + 1 not in alphabet), strict=True)


def _without_dead_ends(states: list[State]) -> list[State]:
    """A state gets room for the count and the depth that the shortest way to its rule's end needs."""
    counts = _least_needed(
        states,
        [True] * len(states),
        lambda edge, own: own[edge.target] + bool(states[edge.target].flags & COUNTS),
    )
    fits = [max(count, state.least) <= state.most for state, count in zip(states, counts, strict=True)]
    depths = _least_needed(
        states, fits, lambda edge, own: max(own[edge.target], edge.callee and 1 + own[edge.callee])
    )
    alive = [depth <= MAX_DEPTH for depth in depths]
    bounded = [
        state._replace(most=state.most - count * (state.most < NO_LIMIT), deepest=MAX_DEPTH - depth)
        for state, count, depth in zip(states, counts, depths, strict=True)
    ]
    return tidied(bounded, alive) if alive[0] else []


def _least_needed(
    states: list[State], usable: list[bool], cost: Callable[[Edge, list[int]], int]
) -> list[int]:
    users = defaultdict[int, list[tuple[int, Edge]]](list)
    for number, state in enumerate(states):
        for edge in state.edges if usable[number] else ():
            for each in {edge.target, edge.callee or edge.target}:
                users[each].append((number, edge))
    ends = [
        bool(state.flags & (ACCEPTS | RETURNS)) and fit for state, fit in zip(states, usable, strict=True)
    ]
    needed = [0 if end else NO_LIMIT + 1 for end in ends]
    waiting = [number for number, end in enumerate(ends) if end]
    for changed in waiting:
        for number, edge in users[changed]:
            if (found := cost(edge, needed)) < needed[number]:
                needed[number] = found
                waiting.append(number)
    return needed
