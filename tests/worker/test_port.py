"""State costs its injected size at both ports."""

import math

import pytest

from enbanc.lab.conditions import Firm, load_conditions
from enbanc.wire.twins import Beat, Parcel
from enbanc.worker.twins.port import Port


def send(sender: Port, receiver: Port, tokens: int, now: float = 0) -> None:
    beat = Beat(parcels=[Parcel("model", 0, 0, b"", "<i4", (tokens,), bytes(4 * tokens))])
    sender.send(beat, now)
    receiver.receive(0, beat, now)


def arrivals(port: Port) -> list[int]:
    """The millisecond after each parcel has arrived."""
    return [ms for ms in range(3000) for _ in port.arrived(ms / 1e3 - 1e-6)]


def test_a_port_sends_one_parcel_at_a_time_to_all_its_twins():
    sender, one, other = (Port(1e-3) for _ in range(3))
    for receiver in (one, other, one):
        send(sender, receiver, 100)
    assert (arrivals(one), arrivals(other)) == ([101, 301], [201])


def test_a_port_receives_one_parcel_at_a_time_from_all_its_twins_and_saves_up_no_idle_time():
    receiver = Port(1e-3)
    for now in (0, 0, 2, 2):
        send(Port(1e-3), receiver, 100, now)
    assert arrivals(receiver) == [101, 201, 2101, 2201]


def test_state_is_free_only_where_reading_is():
    assert load_conditions("two-servers").firms[0].state_us == pytest.approx(41.94, abs=0.01)
    assert Firm(position_us=10, state_kib=64, lan_gbit_s=5).state_us == pytest.approx(104.86, abs=0.01)
    assert (Firm().state_us, Firm(lan_gbit_s=0).state_us) == (0, math.inf)
