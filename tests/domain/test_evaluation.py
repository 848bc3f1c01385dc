import pytest

from enbanc.domain.evaluation import dominant, singled_out
from enbanc.domain.roster import Member, Roster, Vocabulary


def roster(weights, **models):
    """Firms a, b, c and so on. One of weight 0 is left out."""
    seats = zip("abcdefghijklmnopqrstuvwxyz", weights, strict=False)
    members = tuple(Member(firm, weight, models.get(firm, firm)) for firm, weight in seats if weight)
    return Roster(members, Vocabulary("", 9, 0, ()), 99)


@pytest.mark.parametrize(
    ("seats", "firms"),
    [
        (roster([1]), "a"),
        (roster([1, 1]), "ab"),
        (roster([1e-9, 1e12, 1e-9]), "b"),
        (roster([17] + [1] * 23), "a"),
        (roster([1, 1, 1], b="a"), "ab"),
        (roster([1, 1, 1]), ""),
        (roster([2, 2, 1]), ""),
    ],
)
def test_a_model_with_over_two_fifths_of_the_weight_dominates(seats, firms):
    assert dominant(seats) == list(firms)


@pytest.mark.parametrize(
    ("later", "firms"),
    [
        (roster([1] * 24), ""),
        (roster([5] * 24), ""),
        (roster([1] * 25), "y"),
        (roster([0] + [1] * 23), "a"),
        (roster([1.01] + [1] * 23), "a"),
        (roster([1] * 24, c="new"), "c"),
        (roster([1] * 24, c="new", d="newer"), "cd"),
        (roster([1] * 24, c="new", d="newer", e="newest"), ""),
        (roster([1.001, 0.999] * 12, c="new"), "c"),
        (roster([1, 2] * 12), ""),
    ],
)
def test_a_firm_is_singled_out_by_any_change_that_is_mostly_its_own(later, firms):
    assert singled_out(later, [roster([1] * 24)]) == set(firms)
    assert singled_out(roster([1] * 24), [later]) == set(firms)
