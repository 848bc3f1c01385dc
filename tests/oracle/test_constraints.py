"""Rule 4 under a constraint, in plain Python from docs/decoding.md alone, against the reference."""

import itertools
import struct
import zlib

import numpy as np
import pytest

from enbanc import reference
from enbanc.constraints.compiler import automaton_for
from enbanc.domain.constraints import Constraint, Job
from enbanc.domain.roster import Member, Roster
from enbanc.domain.settings import Reconstruction, Settings
from tests.oracle import rule, toys

PIECES = [b"", b"", b"", *(bytes([byte]) for byte in b'{}[]":, abn1'), b"a"]
PIECES += [b'{"', b'": ', b'": "', b'", "', b"]]", b'"]', b"ab", b"b ", b"aba", b"[[", b'"}', b", "]
ALPHABET = b"".join(sorted({piece for piece in PIECES if len(piece) == 1}))
SCHEMA = """{"required": ["ab", "n"], "type": "object", "properties": {
    "ab": {"type": "string", "minLength": 2, "maxLength": 5},
    "n": {"type": "array", "maxItems": 2, "items": {"$ref": "#/properties/n"}}}}"""
CONSTRAINTS = [
    Constraint(schema=SCHEMA),
    Constraint(bad_words=("ab",)),
    Constraint(choice=("aban", "ab", "n")),
]
EOS = 2


class Machine:
    def __init__(self, packed):
        _, states, edges = struct.unpack_from("<BII", packed)
        numbers = iter(struct.unpack(f"<{5 * states + 4 * edges}i", zlib.decompress(packed[9:])))
        self.states = list(zip(*[list(itertools.islice(numbers, states)) for _ in range(5)], strict=True))
        rows = zip(*[list(itertools.islice(numbers, edges)) for _ in range(4)], strict=True)
        self.edges = [list(itertools.islice(rows, state[4])) for state in self.states]

    def enter(self, state, count, stack):
        flags, least, most, deepest, _ = self.states[state]
        count += bool(flags & 4)
        return (state, count, stack) if least <= count <= most and len(stack) <= deepest else None

    def read(self, data, place=(0, 0, ())):
        for byte in data:
            state, count, stack = place
            edge = next((edge for edge in self.edges[state] if edge[0] <= byte <= edge[1]), None)
            place = edge and self.enter(state + edge[2], count, stack)
            if place and edge[3]:
                place = self.enter(edge[3], 0, (*stack, place[:2]))
            if place and self.states[place[0]][0] & 2:
                place = (*place[2][-1], place[2][:-1]) if place[2] else None
            if not place:
                return None
        return place

    def accepts(self, place):
        return self.states[place[0]][0] & 1 and not place[2]

    def allowed(self, output):
        place = self.read(output)
        fitting = {
            token: end for token, piece in enumerate(PIECES) if piece and (end := self.read(piece, place))
        }
        tokens = [token for token, end in fitting.items() if not self.states[end[0]][0] & 8]
        if self.accepts(place):
            return [EOS, *tokens]
        longest = max(tokens := tokens or list(fitting), key=lambda token: (len(PIECES[token]), token))
        on_the_way = [self.read(PIECES[longest][:size], place) for size in range(len(PIECES[longest]))]
        ways = [sum(bool(self.read([byte], each)) for byte in range(256)) for each in on_the_way]
        return [longest] if set(ways) == {1} and not any(map(self.accepts, on_the_way)) else tokens


def firms_row(row, allowed, settings):
    masses = [rule.mass(each) * (token in allowed) for token, each in enumerate(row)]

    def concentrated(head):
        kept, total = sum(masses[token] for token in head), sum(masses)
        return [
            rule.mass(each / kept * (total / 2**40)) if token in head else 0
            for token, each in enumerate(masses)
        ]

    if settings.top_p < 1 and any(masses):
        ranked, needed = rule._ranked(masses), rule._fixed(settings.top_p) * sum(masses)
        sums = itertools.accumulate(masses[token] for token in ranked)
        masses = concentrated(ranked[: next(at for at, kept in enumerate(sums, 1) if kept * 65536 >= needed)])
    head = rule._ranked(masses)[: settings.k]
    missing = sum(masses) - sum(masses[token] for token in head)
    if settings.reconstruction == "exact" or not missing:
        return masses
    if settings.reconstruction == "renormalize":
        return concentrated(head)
    share = rule.mass(missing / (len(allowed) - settings.k) / 2**40)
    return [each if token in head else share * (token in allowed) for token, each in enumerate(masses)]


def written(models, weights, settings):
    machine, text = Machine(settings.constraint.automaton), [1]
    for _ in range(settings.max_tokens):
        allowed = machine.allowed(b"".join(PIECES[token] for token in text))
        rows = (model.probabilities(0, np.array(text, np.int32)).tolist() for model in models)
        rebuilt, here = (
            [firms_row(row, allowed, settings) for row in rows],
            rule.position_key(settings.seed, len(text)),
        )
        scores = {
            token: float(
                sum(unit * row[token] for unit, row in zip(rule.units(weights), rebuilt, strict=True))
            )
            * rule.boost(
                rule.draw(here, token),
                settings.temperature,
                rule.drop(text[1:].count(token), settings.frequency_penalty, 0),
            )
            for token in sorted(allowed)
        }
        text.append(max(scores, key=scores.get))
    return text[1:]


@pytest.mark.parametrize("shape", toys.SHAPES)
def test_the_reference_follows_the_page(shape):
    models, weights = [toys.chaotic(name, len(PIECES), shape) for name in "ab"], [1, 2.5]
    members = tuple(
        Member(each.fingerprint, weight, each.fingerprint)
        for each, weight in zip(models, weights, strict=True)
    )
    roster = Roster(members, models[0].vocabulary, toys.CONTEXT)
    for seed, (asked, mode, top_p) in enumerate(itertools.product(CONSTRAINTS, Reconstruction, [1, 0.6])):
        settings = Settings(
            seed=seed,
            max_tokens=20,
            temperature=[0, 0.7, 2, 1, 1][seed % 5],
            top_p=top_p,
            k=2 + seed % 4,
            reconstruction=mode,
            frequency_penalty=0.4 * (seed % 7 < 2),
            rule=4,
            constraint=Constraint(automaton=automaton_for(Job(asked, ALPHABET))),
        )
        assert list(reference.tokens(models, roster, [1], settings, PIECES)) == written(
            models, weights, settings
        )
