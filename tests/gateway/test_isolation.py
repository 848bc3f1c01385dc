"""How soon a gateway decides that the store answers everybody but itself."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from enbanc.gateway.cluster.isolation import Isolation
from enbanc.store.postgres.database import PostgresDatabase


@pytest.mark.parametrize(
    ("beats", "stranded_at"),
    [
        ("aaccccccc", 5),
        ("aafffffff", 8),  # the firms are stalled, or nobody is writing
        ("aacfcfcfc", 8),
        ("aacccacccacc", None),  # a slow store
        ("aaccfffuuuuccccca", None),  # a failover, whose new primary this gateway finds last
        ("aauuccccccc", 10),
        ("aauucaccccc", 9),
    ],
)
def test_commits_that_go_on_without_it_settle_the_matter_sooner(beats: str, stranded_at: int | None) -> None:
    """In a beat the store `a`nswers; or else a coordinator `c`ommits, is only `f`it, or is `u`nfit."""
    database, status = PostgresDatabase(Mock()), SimpleNamespace(fit=True, counters={"commits": 0})
    isolation = Isolation("g", Mock(database=database), Mock(live={Mock(quiet_s=0): status}), Mock())
    verdicts = []
    for beat in beats:
        database.answers += beat == "a"
        status.counters["commits"] += beat in "ac"
        status.fit = beat != "u"
        isolation.heard()
        isolation.beat()
        verdicts.append(isolation.stranded)
    assert (verdicts.index(True) if any(verdicts) else None) == stranded_at


@pytest.mark.parametrize(("dialled_after", "refusing_for"), [(0, 0), (3, 3), (99, 8)])
def test_after_a_cut_it_waits_a_while_to_learn_which_sessions_are_paused(
    dialled_after: int, refusing_for: int
) -> None:
    feeds = Mock(live={})
    isolation = Isolation("g", Mock(), feeds, Mock())
    while not isolation.cause:
        isolation.beat()
    refusals = []
    for beat in range(12):
        feeds.live = {Mock(): SimpleNamespace(counters={})} if beat >= dialled_after else {}
        isolation.heard()
        isolation.beat()
        refusals.append(bool(isolation.cause))
    assert refusals == [True] * refusing_for + [False] * (12 - refusing_for)
