"""The table of cells gives equal shares, leaves no cell short, and moves little."""

import itertools
from collections import Counter

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from enbanc.coordinator.cells.revision import SERVERS, rearrange, revise
from enbanc.coordinator.cells.table import Table
from enbanc.store.tables.registry import Seated

MODEL = frozenset("m")


def coordinators(numbers) -> dict[str, str]:
    return {f"c{number:02}": f"host-{number}:1" for number in numbers}


def servers(*firms) -> frozenset[Seated]:
    """Each firm is a number of servers, or their numbers."""
    numbers = (range(firm) if isinstance(firm, int) else firm for firm in firms)
    return frozenset(Seated(f"f{at}", n, MODEL, 128, True) for at, own in enumerate(numbers) for n in own)


def settled(count: int, *firms, old: Table | None = None) -> Table:
    return revise(old or Table(), coordinators(range(count)), servers(*firms), settle=True)


def loads(table: Table, firm: str) -> Counter[int]:
    """Each server's share of all sessions."""
    found = Counter[int]()
    for cell, names in enumerate(table.cells):
        for name in names:
            shares = table.shares(firm, cell, table.range_of(cell, name, names))
            for number, share in shares.items():
                found[number] += share / sum(shares.values()) / len(names) / len(table.cells)
    return found


def links(table: Table) -> set[tuple[str, int, str]]:
    servers = [(firm, number) for firm, lineup in table.firms.items() for number in lineup.line]
    return {(*server, name) for server in servers for name in table.coordinators_of(*server)}


def kept_texts(old, new) -> float:
    """The share of the positions whose server is the same."""
    return sum(old[at * len(old) // 3600] == new[at * len(new) // 3600] for at in range(3600)) / 3600


_seated = st.builds(
    Seated,
    st.sampled_from("abc"),
    st.integers(0, 59),
    st.sampled_from([frozenset("m"), frozenset("m"), frozenset("mn"), frozenset("n")]),
    st.sampled_from([64, 128, 128, 128]),
    st.booleans(),
)
_fleet = st.one_of(
    st.lists(_seated, max_size=90, unique_by=lambda server: server[:2]).map(frozenset),
    st.lists(st.integers(0, 60), min_size=1, max_size=4).map(lambda sizes: servers(*sizes)),
)
_story = st.lists(
    st.tuples(st.sets(st.integers(0, 47), min_size=1).map(coordinators), _fleet, st.booleans()), max_size=6
)


@given(_story)
@settings(max_examples=300, deadline=None)
def test_after_any_changes_every_cell_can_serve_and_a_second_look_changes_nothing(story) -> None:
    table = Table()
    for living, seated, settle in story:
        old, table = table, revise(table, living, seated, settle=settle)
        assert table is old or table.version == old.version + 1
        assert revise(table, living, seated, settle=settle) is table
        assert revise(table, living, seated) is table
        assert msgspec.json.decode(msgspec.json.encode(table), type=Table) == table
        assert table.addresses == living
        for firm in {server.firm for server in seated}:
            own = [server for server in seated if server.firm == firm]
            for members in table.firms[firm].members:
                here = [server for server in own if server.number in members]
                assert len(here) >= min(SERVERS if settle else 2, len(own))
                for model, audit in itertools.product("mn", (False, True)):
                    caps = [
                        max(
                            (x.max_entries for x in some if model in x.models and x.audits >= audit),
                            default=0,
                        )
                        for some in (here, own)
                    ]
                    assert caps[0] == caps[1]
            if settle:
                assert loads(table, firm) == pytest.approx({x.number: 1 / len(own) for x in own}, rel=0.11)
        sizes = [len(cell) for cell in table.cells]
        assert not settle or (max(sizes) - min(sizes) <= 1 and min(sizes) >= min(2, len(living)))


@pytest.mark.parametrize(
    ("count", "firms", "cells", "most_links"),
    [
        (1, [1] * 3, 1, 3),
        (3, [30] * 24, 1, 720),
        (6, [4] * 24, 1, 96),
        (12, [4] * 96, 1, 384),
        (30, [30] * 24, 10, 72),
        (48, [30] * 24, 10, 72),
        (30, [22 + 18 * at // 23 for at in range(24)], 10, 104),
        (30, [1, 60] * 12, 10, 84),
    ],
)
def test_the_shapes_of_the_installations_in_view(count, firms, cells, most_links) -> None:
    table = settled(count, *firms)
    assert len(table.cells) == cells
    assert max(Counter(name for *_, name in links(table)).values()) <= most_links


def test_a_loss_only_lends_a_neighbour_and_a_return_puts_everything_back() -> None:
    before, living = settled(30, 30, 30), coordinators(range(30))
    lost = {name: where for name, where in living.items() if name != before.cells[4][1]}
    during = revise(before, lost, servers(30, set(range(30)) - before.firms["f1"].members[7]))
    assert len(links(during) - links(before)) == 2 * 3
    assert {name for *_, name in links(before) - links(during)} == living.keys() - lost.keys()
    lent = during.shares("f1", 7, during.range_of(7, "", []))
    assert sorted(lent.values()) == pytest.approx([0, 0, 0, 1 / 20, 1 / 20])
    assert links(revise(during, living, servers(30, 30))) >= links(before) | links(during)
    after = revise(revise(during, living, servers(30, 30)), living, servers(30, 30), settle=True)
    assert (after.cells, after.firms) == (before.cells, before.firms)


def test_coordinators_that_were_only_slow_return_to_their_own_cells_in_any_order() -> None:
    before = table = settled(30, 30)
    first, second = before.cells[2][0], before.cells[7][0]
    for gone in {first, second}, {first}, set():
        table = revise(table, {x: y for x, y in before.addresses.items() if x not in gone}, servers(30))
    assert (table.cells, table.lost) == (before.cells, {})


def test_a_firm_that_is_wholly_away_keeps_its_line_and_a_replacement_takes_the_place_of_the_lost() -> None:
    before = settled(30, 30, 30)
    assert settled(30, 30, 0, old=before).firms["f1"].line == before.firms["f1"].line
    replaced = revise(before, before.addresses, servers(30, set(range(31)) - {11}))
    assert replaced.firms["f1"].line == tuple(30 if n == 11 else n for n in before.firms["f1"].line)


def test_a_lost_cell_is_refilled_by_as_few_as_it_needs_and_no_server_moves() -> None:
    before = settled(30, 30, 30)
    living = {name: where for name, where in before.addresses.items() if name not in before.cells[3]}
    assert revise(before, living, servers(30, 30)).cells[3] == ()
    after = revise(before, living, servers(30, 30), settle=True)
    assert after.firms == before.firms
    assert sum(after.cell_of(name) != before.cell_of(name) for name in living) == 2


def test_more_coordinators_or_cells_leave_every_text_at_its_server() -> None:
    before, after = settled(8, 30), settled(48, 30, old=settled(8, 30))
    assert (len(before.cells), len(after.cells)) == (4, 10)
    assert after.firms["f0"].line == before.firms["f0"].line


@given(st.integers(1, 60), st.sets(st.integers(0, 119), min_size=1))
def test_few_servers_leave_their_places_and_the_rest_shift_by_less_than_two(size, numbers) -> None:
    old = tuple(range(size))
    new = rearrange(old, numbers)
    assert sorted(new) == sorted(numbers)
    shifts = [abs((at + 0.5) / len(new) - (n + 0.5) / size) for at, n in enumerate(new) if n < size]
    far = sum(shift >= 2 / min(size, len(new)) for shift in shifts)
    assert far <= max(size - len(new) - 1, 0)


@pytest.mark.parametrize("step", [1, 3, 30])
def test_a_firm_that_doubles_and_halves_keeps_its_old_servers_near_their_texts(step: int) -> None:
    first = line = tuple(range(30))
    for size in range(30 + step, 61, step):
        line = rearrange(line, range(size))
    assert max(abs((line.index(n) + 0.5) / 60 - (n + 0.5) / 30) for n in first) < 1.5 / 30
    assert kept_texts(first, line) > 0.3
    for size in range(60 - step, 29, -step):
        line = rearrange(line, range(size))
    assert line == first


def test_no_cell_loses_two_of_a_firms_servers_with_a_machine_that_has_five_in_a_row() -> None:
    for members in settled(30, 30).firms["f0"].members:
        assert min(b - a for a, b in itertools.pairwise(sorted(members))) >= 5
