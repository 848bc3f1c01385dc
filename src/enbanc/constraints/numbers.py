"""The ways to write a number that keep to a schema's bounds."""

import functools
from collections.abc import Iterator
from decimal import Decimal
from typing import NamedTuple

from enbanc.constraints.patterns import matching
from enbanc.constraints.regular import ANY_TEXT, EMPTY, Language

_DIGITS = 20
_WHOLE = f"-?(?:0|[1-9][0-9]{{0,{_DIGITS - 1}}})"
_FRACTION = r"(?:\.[0-9]+)?"
_SHORT = r"-?(?:[0-9]*|[0-9.]{0,16})"
"""A fraction has at most 15 digits in all, so reading it as a float cannot round it across a bound."""
_NOT_NEGATIVE_ZERO = r"(?!-[0.]*$)"


class Bound(NamedTuple):
    value: Decimal
    is_lower: bool
    is_exclusive: bool


@functools.lru_cache(maxsize=1024)
def numbers(*, whole: bool, bounds: frozenset[Bound], steps: frozenset[Decimal]) -> Language:
    """Those within all the `bounds` that are multiples of all the `steps`."""
    if not (whole or bounds or steps):
        return matching(rf"{_WHOLE}(?:\.[0-9]{{1,{_DIGITS}}})?(?:[eE][+-]?[0-9]{{1,2}})?")
    language = matching(_NOT_NEGATIVE_ZERO + _WHOLE + _FRACTION * (not whole)).both(matching(_SHORT))
    for value, is_lower, is_exclusive in sorted(bounds):
        above = _above(value, or_equal=is_lower != is_exclusive)
        language = language.both(above) if is_lower else language.without(above)
    for step in sorted(steps):
        language = language.both(_multiples(step))
    return language


def _above(value: Decimal, *, or_equal: bool) -> Language:
    if abs(value) >= 10**_DIGITS:
        return EMPTY if value > 0 else ANY_TEXT
    if value >= 0:
        return matching(_greater(abs(value), or_equal=or_equal))
    return matching(f"-(?:{_greater(-value, or_equal=not or_equal)})").complement()


def _greater(value: Decimal, *, or_equal: bool) -> str:
    """A pattern for the greater numbers, among those with no sign and no leading zero."""
    whole, _, fraction = f"{value:f}".partition(".")
    fraction = fraction.rstrip("0")
    ways = [f"[0-9]{{{len(whole) + 1},}}{_FRACTION}", rf"{whole}\.{fraction}0*[1-9][0-9]*"]
    for at, digit in enumerate(map(int, whole)):
        ways += [f"{whole[:at]}[{digit + 1}-9][0-9]{{{len(whole) - at - 1}}}{_FRACTION}"] * (digit < 9)
    for at, digit in enumerate(map(int, fraction)):
        ways += [rf"{whole}\.{fraction[:at]}[{digit + 1}-9][0-9]*"] * (digit < 9)
    equal = rf"{whole}\.{fraction}0*" if fraction else rf"{whole}(?:\.0+)?"
    return "|".join(ways + [equal] * or_equal)


def _multiples(step: Decimal) -> Language:
    """A state is the remainder of the digits so far, and how many of them follow the point, or -1."""
    places = len(f"{step:f}".partition(".")[2].rstrip("0"))
    divisor = int(step.scaleb(places))

    def moves(state: tuple[int, int]) -> Iterator[tuple[int, int, tuple[int, int]]]:
        remainder, decimals = state
        if decimals < 0:
            yield ord("-"), ord("-"), state
            yield ord("."), ord("."), (remainder, 0)
        if decimals == places:
            yield ord("0"), ord("0"), state
        for digit in range(10 * (decimals < places)):
            following = (10 * remainder + digit) % divisor, decimals + (decimals >= 0)
            yield ord("0") + digit, ord("0") + digit, following

    return Language.explore((0, -1), moves, lambda x: x[0] * 10 ** (places - max(x[1], 0)) % divisor == 0)
