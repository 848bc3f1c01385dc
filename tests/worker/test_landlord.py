import msgspec
from hypothesis import given
from hypothesis import strategies as st

from enbanc.coordinator.placement.tenancy import Tenancy
from enbanc.wire.leases import LAST_TICKET, Claim, Lease
from enbanc.worker.leasing import Tenant, divide

WHOLE = 1000


def tenant(ticket, held=0, wanted=0, *, stuck=False):
    return Tenant(held, Claim(1, (ticket, 0), wanted, wanted, stuck))


def leases(*tenants):
    return list(divide(WHOLE, dict(enumerate(tenants))).values())


def test_lanes_that_need_little_share_evenly():
    assert {(x.share, x.opening, x.ceiling) for x in leases(tenant(0, 300), tenant(1))} == {(496, 400, WHOLE)}


def test_nobody_passes_the_lowest_ticket_and_turns_end_for_it():
    over = Tenant(200, Claim(1, (2, 0), lasting=0))
    first, second, running = leases(tenant(0, wanted=700), tenant(1, wanted=100), over)
    assert (second.loan, running.suffices) == (0, True)
    assert (first.opening, second.opening, running.opening) == (600, 0, 0)
    assert (running.ceiling, running.pressed, running.last) == (WHOLE, True, 1)


def test_room_that_the_lowest_ticket_cannot_use_yet_is_lent():
    first, second, running = leases(tenant(0, wanted=700), tenant(1, wanted=100), tenant(2, held=200))
    assert (first.opening, second.opening, second.loan, running.suffices) == (500, 0, 100, False)


def test_a_session_that_is_larger_than_the_budget_gets_all_of_an_empty_server():
    first, second = leases(tenant(0, wanted=5000), tenant(1, wanted=100))
    assert (first.opening, first.ceiling, second.opening, second.share) == (5000, WHOLE, 0, 0)


def test_the_highest_ticket_gives_way_at_an_overfull_server():
    assert [x.ceiling for x in leases(tenant(0, 700), tenant(1, 700))] == [WHOLE, 300]


def test_a_stuck_lane_keeps_only_the_room_that_nobody_wants():
    stuck = tenant(0, 700, 100, stuck=True)
    assert leases(stuck, tenant(1))[0].ceiling == WHOLE
    assert [(x.ceiling, x.opening) for x in leases(stuck, tenant(1, wanted=600))][1] == (WHOLE, 600)
    assert leases(stuck, tenant(1, wanted=600))[0].ceiling == 400


def test_a_faulty_servers_ticket_cannot_spoil_the_messages_of_the_others():
    tenancy = Tenancy()
    tenancy.hear((0, 0), Lease(1, WHOLE, WHOLE, WHOLE, WHOLE, last=LAST_TICKET))
    tenancy.served()
    tenancy.want(100, 100, {(1, 0)})
    claim = tenancy.claim((1, 0), 1, stuck=False)
    for message in (claim, *leases(Tenant(0, claim))):
        assert msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message)) == message


SIZES = st.just(0) | st.integers(65, 1500)


@given(st.lists(st.builds(tenant, st.integers(0, 9), SIZES, SIZES, stuck=st.booleans()), min_size=1))
def test_no_room_is_leased_twice(tenants):
    found = divide(WHOLE, dict(enumerate(tenants)))
    assert sum(x.share for x in found.values()) <= WHOLE
    most = [max(min(tenants[feed].held, x.ceiling), x.opening) for feed, x in found.items()]
    assert sum(most) <= WHOLE or sum(map(bool, most)) == 1
