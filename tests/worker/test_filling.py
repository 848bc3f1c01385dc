"""An empty server is filled at the rate of its port, whatever the passes and the coordinators add."""

import numpy as np
import pytest

from enbanc.lab.bench.twins import mirror_of
from enbanc.models.flat import FlatModel
from enbanc.tuning import Tuning
from enbanc.worker.cache import run_chores
from enbanc.worker.twins.exchange import Exchange
from enbanc.worker.twins.port import Port

TOKEN_S = 42e-6
"""128 KiB at 25 Gbit/s."""
SESSIONS, TOKENS = 200, 1000


class Light(FlatModel):
    state_bytes = 1

    def export(self, stretches):
        return np.zeros(stretches.size, np.uint8)

    def absorb(self, stretches, states):
        pass


def filling_s(passes_s, watched, lag_s):
    """Server 1 hears of each work `lag_s` after server 0. As in a worker, beats go when a pass begins."""
    mirrors = [mirror_of(Light(), server, SESSIONS, TOKENS) for server in range(2)]
    exchanges, ports = [Exchange({0: each}, Tuning()) for each in mirrors], [Port(TOKEN_S), Port(TOKEN_S)]
    mirrors[0].forest.slots["read"], begins_at = TOKENS, [1.0, 1.013]
    for server, exchange in enumerate(exchanges):
        exchange.link(1 - server)
    while exchanges[1].taken < SESSIONS * TOKENS and (now := min(begins_at)) < 60:
        twin = 1 - (server := begins_at.index(now))
        exchange, mirror = exchanges[server], mirrors[server]
        mirror._head = mirror._head._replace(serial=int(1000 * (now - server * lag_s)))
        for arrived in ports[server].arrived(now):
            exchange.deliver(*arrived)
        chores = exchange.take(now, 60e-6) + exchange.give(now)
        for _, beat in exchange.beats(now, passes_s[server], twin if watched else 2):
            ports[server].send(beat, now)
            exchanges[twin].hear(server, beat, now)
            ports[twin].receive(server, beat, now)
        run_chores(chores)
        begins_at[server] += passes_s[server]
    return now - 1


@pytest.mark.parametrize("passes_s", [(0.07, 0.04), (0.12, 0.04), (0.12, 0.12)])
@pytest.mark.parametrize("watched", [True, False])
def test_an_empty_server_is_filled_at_the_rate_of_its_port(passes_s, watched):
    least_s = SESSIONS * TOKENS * TOKEN_S
    assert least_s < filling_s(passes_s, watched, Tuning().copies_every_s) < least_s + 1
