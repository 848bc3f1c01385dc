import random

import pytest

from enbanc.coordinator.space import DRAFTS, LEAST_TURN, Space


@pytest.mark.parametrize("seed", range(5))
def test_with_twice_what_fits_all_end_within_the_limit_and_little_is_read_again(seed):
    rng, space = random.Random(seed), Space()
    sizes = {str(number): rng.choice([50, 400, 3000]) for number in range(30)}
    ends = {session: size + rng.choice([100, 700, 3000]) for session, size in sizes.items()}
    prompts, turns = sum(sizes.values()), []
    space.limit = prompts // 2
    running = [session for session, size in sizes.items() if space.enter(session, size)]
    turns += [(session, sizes[session]) for session in running]
    while running:
        assert sum(sizes[session] + DRAFTS for session in running) <= space.limit
        for session in running:
            sizes[session] += 4
            space.grow(session, sizes[session])
            if sizes[session] == ends[session]:
                space.leave(session)
        stopped, admitted = space.stop(), space.admit()
        running = [each for each in running if sizes[each] < ends[each] and each not in stopped] + admitted
        turns += [(session, sizes[session]) for session in admitted]
    assert sizes == ends
    assert [session for session, _ in turns[: len(sizes)]] == list(sizes)
    assert sum(size for _, size in turns) - prompts < 1.5 * (sum(ends.values()) - prompts)


def test_nobody_passes_a_long_session_and_it_runs_alone_if_it_must():
    space = Space()
    space.limit = 1000
    assert [space.enter(*each) for each in [("a", 100), ("long", 5000), ("b", 100)]] == [True, False, False]
    space.grow("a", 100 + LEAST_TURN - 1)
    assert (space.stop(), space.admit()) == ([], [])
    space.grow("a", 100 + LEAST_TURN)
    assert (space.stop(), space.admit()) == (["a"], ["long"])
    space.grow("long", 6000)
    assert (space.stop(), space.admit()) == ([], [])
    space.leave("long")
    assert space.admit() == ["b", "a"]


def test_a_server_with_less_room_stops_the_latest_sessions():
    space = Space()
    assert all(space.enter(session, 100) for session in "abcd")
    space.limit = 2 * (100 + DRAFTS)
    assert (space.stop(), space.admit()) == (["d", "c"], [])
    space.limit = None
    assert space.admit() == ["d", "c"]


def test_room_goes_to_the_user_who_holds_least():
    space = Space()
    space.limit = 3 * (100 + DRAFTS)
    assert [space.enter(session, 100, "bulk") for session in "abcd"] == [True, True, False, False]
    assert not space.enter("lawyer's", 100, "ada")
    space.leave("a")
    assert space.admit() == ["lawyer's"]
