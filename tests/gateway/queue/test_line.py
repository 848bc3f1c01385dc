import itertools
import random
import tracemalloc

import pytest

from enbanc.gateway.queue.line import Line, Waiters
from enbanc.store.tables.queue import Open

_NUMBERS = itertools.count(1)


def session(user: str, *, roster: str = "r") -> Open:
    """A user's first letter is her firm."""
    number = next(_NUMBERS)
    return Open(f"{number:024}", roster, user, user[0], 0, 0, 100, None, number)


def lined_up(waiting: list[Open], running: list[Open]) -> tuple[Line, list[Open]]:
    waiters = Waiters()
    waiters.renew(waiting)
    line, _ = waiters.band(running, (), ["r"], bulk=False)
    return line, [waiters.sessions[number] for number in line.numbers.tolist()]


def test_firms_take_turns_and_so_do_each_firms_users() -> None:
    waiting = [session(user) for user in ("a1", "a1", "a2", "a3", "b1", "b1", "c1")]
    _, order = lined_up(waiting, [session("c2"), session("c2"), session("a2")])
    assert [each.user for each in order] == ["b1", "a1", "b1", "a3", "c1", "a1", "a2"]


def test_a_roster_that_lacks_a_firm_holds_nobody_up() -> None:
    assert [each.user for each in lined_up([session("a1", roster="old"), session("a2")], [])[1]] == ["a2"]


@pytest.mark.parametrize("seed", range(20))
def test_a_newcomer_is_told_the_place_that_she_then_has(seed: int) -> None:
    rng = random.Random(seed)
    running, waiting, [new] = (
        [session(rng.choice("aaabc") + rng.choice("11123")) for _ in range(count)] for count in (20, 50, 1)
    )
    told = lined_up(waiting, running)[0].find_new(new)[0]
    assert told - lined_up([*waiting, new], running)[0].find(new.id)[0] in (
        0,
        1,
    )  # She may pass a colleague.


def test_a_page_replaces_only_its_own_range() -> None:
    waiters, all_ = Waiters(), [session("a1") for _ in range(9)]
    waiters.renew(all_[::2])
    waiters.renew([all_[3], all_[5]], all_[0].number, all_[5].number)
    waiters.discard([all_[6], all_[7]])
    assert list(waiters.band([], (), ["r"], bulk=False)[0].numbers) == [
        all_[at].number for at in (0, 3, 5, 8)
    ]


def test_fifty_thousand_waiters_take_under_a_kilobyte_each() -> None:
    tracemalloc.start()
    line, _ = lined_up([session(f"{number % 24:x}{number % 3000}") for number in range(50_000)], [])
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert len(line) == 50_000
    assert peak < 50_000 * 1000
