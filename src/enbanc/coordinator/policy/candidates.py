"""Credits a score to one of a node's candidates, with vector instructions and no branch.

Whether a token is already a candidate is as good as random, so a processor would mispredict every other
entry of a list. Numba cannot make such code, so it is spelled in LLVM's terms.
"""

from typing import Any

from llvmlite import ir
from numba import float32, int64, void
from numba.extending import intrinsic

CANDIDATES = 16
ROWS = 4
DRAFTED, HEARD, LOUDEST, EARLIER = range(ROWS)
"""A candidate's scores: the drafter's; the weighted sum of the firms' so far; the largest part of that
sum; and what the firms' scores suggested at one earlier moment, kept to learn from."""

_WORD, _MASK = ir.IntType(32), ir.IntType(CANDIDATES)
_WORDS, _FLOATS = ir.VectorType(_WORD, CANDIDATES), ir.VectorType(ir.FloatType(), CANDIDATES)


def _every_lane(builder: Any, value: Any) -> Any:
    empty = ir.VectorType(value.type, CANDIDATES)(ir.Undefined)
    return builder.shuffle_vector(builder.insert_element(empty, value, _WORD(0)), empty, _WORDS(None))


def _weakest_below(builder: Any, totals: Any, score: Any) -> Any:
    """Flags the first of the least totals, if `score` beats it. Positive floats sort as their bits do."""
    bits = builder.bitcast(totals, _WORDS)
    ranks = builder.or_(builder.and_(bits, _WORDS(-CANDIDATES)), _WORDS(list(range(CANDIDATES))))
    name = f"llvm.vector.reduce.smin.v{CANDIDATES}i32"
    least = builder.call(
        builder.module.declare_intrinsic(name, (), ir.FunctionType(_WORD, [_WORDS])), [ranks]
    )
    weakest = builder.icmp_signed("==", ranks, _every_lane(builder, least))
    return builder.and_(weakest, builder.fcmp_ordered("<", totals, score))


def _credit(
    _context: Any, tokens: Any, scores: Any, _node: Any, _token: Any, _drafted: Any, _heard: Any
) -> Any:
    def emit(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        def lanes(kind: Any, array: Any, vector: Any, index: Any) -> Any:
            first = builder.bitcast(
                context.make_array(kind)(context, builder, array).data, vector.as_pointer()
            )
            return builder.gep(first, [index])

        node, number = arguments[2], arguments[2].type
        token = _every_lane(builder, builder.trunc(arguments[3], _WORD))
        drafted, heard = (_every_lane(builder, score) for score in arguments[4:])
        top = builder.mul(node, number(ROWS))
        places = [lanes(scores, arguments[1], _FLOATS, builder.add(top, number(row))) for row in range(ROWS)]
        names = lanes(tokens, arguments[0], _WORDS, node)
        known, rows = builder.load(names, align=4), [builder.load(place, align=4) for place in places]

        found = builder.icmp_signed("==", known, token)
        absent = builder.icmp_signed("==", builder.bitcast(found, _MASK), _MASK(0))
        totals = builder.fadd(rows[DRAFTED], rows[HEARD])
        weakest = builder.bitcast(_weakest_below(builder, totals, builder.fadd(drafted, heard)), _MASK)
        displaced = builder.bitcast(builder.and_(weakest, builder.sext(absent, _MASK)), found.type)
        credited = builder.or_(found, displaced)

        rows = [builder.select(displaced, _FLOATS(0.0), row) for row in rows]
        for row, score in (DRAFTED, drafted), (HEARD, heard):
            rows[row] = builder.select(credited, builder.fadd(rows[row], score), rows[row])
        louder = builder.and_(credited, builder.fcmp_ordered(">", heard, rows[LOUDEST]))
        rows[LOUDEST] = builder.select(louder, heard, rows[LOUDEST])
        for value, place in (builder.select(displaced, token, known), names), *zip(rows, places, strict=True):
            builder.store(value, place, align=4)
        return context.get_dummy_value()

    return void(tokens, scores, int64, int64, float32, float32), emit


credit = intrinsic(_credit)
"""`(tokens, scores, node, token, drafted, heard)` adds those two scores to the token's.

A new token displaces the weakest candidate if it is stronger, and is otherwise forgotten. `tokens` is
nodes x CANDIDATES, and `scores` nodes x ROWS x CANDIDATES. Both must be contiguous; nothing checks that.
"""
