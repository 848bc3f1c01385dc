"""A sender that marks whenever the window asks can always go on once its marks are acknowledged."""

from hypothesis import example, given
from hypothesis import strategies as st

from enbanc.wire.window import Window

BURSTS = st.lists(st.tuples(st.lists(st.integers(1, 400), max_size=4), st.sampled_from([0.01, 0.2, 5])))


@given(BURSTS)
@example([([32], 0.01), ([64], 0.01), ([400, 20], 5)])
def test_a_window_has_room_once_every_mark_is_acknowledged(bursts: list[tuple[list[int], float]]) -> None:
    window, now = Window(least=16, first=32, most=1000, target_s=0.25), 0.0
    for amounts, took_s in bursts:
        for amount in amounts:
            window.spend(amount)
            if window.wants_mark:
                window.mark(now)
        now += took_s
        while window.acknowledge(now):
            pass
        assert window.room
