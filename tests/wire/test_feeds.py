from collections import Counter
from dataclasses import dataclass, field

from enbanc.wire.feed import ServerName, ServerStatus, Status, View
from enbanc.wire.feeds import Feeds


@dataclass(eq=False)
class Feed:
    quiet_s: float = 0.0
    chosen: int = 0
    servers: dict[ServerName, ServerStatus] = field(default_factory=dict)


def feeds_of(*views: View) -> Feeds:
    feeds = Feeds(lambda _: None, lambda: None, lambda: None)
    for status, servers, _ in views:
        feeds.live[feed := Feed(servers={(each.firm, each.server): each for each in servers})] = status
        feeds.note_servers(feed.servers)
    feeds.review()
    return feeds


def shares(**lags: float) -> Counter[str | None]:
    feeds = Feeds(lambda _: None, lambda: None, lambda: None)
    for name, lag_s in lags.items():
        feeds.live[Feed()] = Status(name, 0, {"roster": []}, {}, {}, {}, lag_s=lag_s)
    return Counter(feeds.choose("roster") for _ in range(90))


def test_new_sessions_go_evenly_to_coordinators_that_lag_alike_and_avoid_one_that_lags_more() -> None:
    assert shares(a=0.2, b=0.2, c=0.2) == {"a": 30, "b": 30, "c": 30}
    assert shares(a=0.01, b=0.01, c=0.03) == {"a": 40, "b": 40, "c": 10}


def hearing(feeds: Feeds, *views: tuple[dict[str, int], list[str], list[str]]) -> list[str]:
    """Each coordinator has sessions by roster, and firms that are absent and silent for the old roster."""
    feeds.live = {
        Feed(): Status("", sum(held.values()), {"old": absent}, {"old": silent}, {}, {}, rosters=held)
        for held, absent, silent in views
    }
    feeds.review()
    return feeds.waiting_for("session", "old")


def test_a_coordinator_that_asks_a_firm_nothing_does_not_vouch_for_it() -> None:
    feeds, waits = Feeds(lambda _: None, lambda: None, lambda: None), ({"old": 1}, ["a"], ["a"])
    assert hearing(feeds, waits, ({"new": 5}, [], [])) == ["a"]
    assert hearing(feeds, waits, ({"old": 5}, [], [])) == []


def test_a_firm_stays_silent_through_a_coordinators_restart_until_one_has_it() -> None:
    feeds = Feeds(lambda _: None, lambda: None, lambda: None)
    assert hearing(feeds, ({"old": 1}, ["a"], [])) == []
    assert hearing(feeds, ({"old": 1}, ["a"], ["a"])) == ["a"]
    assert hearing(feeds) == ["a"]
    assert hearing(feeds, ({"old": 1}, ["a", "b"], [])) == ["a"]
    assert hearing(feeds, ({"old": 1}, ["b"], [])) == []


def test_an_idle_coordinator_gets_no_session_for_a_firm_that_the_busy_ones_wait_for() -> None:
    feeds = Feeds(lambda _: None, lambda: None, lambda: None)
    hearing(feeds, ({"old": 1}, ["a"], ["a"]), ({}, [], []))
    assert feeds.absent("old") == ["a"]
    hearing(feeds, ({"old": 1}, ["a"], ["a"]), ({"old": 1}, [], []))
    assert feeds.absent("old") == []


def test_an_unfit_coordinator_alone_cannot_have_new_sessions_refused() -> None:
    """Without the store it never learns that its sessions were taken, and goes on reporting them."""
    feeds = Feeds(lambda _: None, lambda: None, lambda: None)
    hearing(feeds, ({"old": 8}, ["a"], ["a"]), ({}, [], []))
    cut_off, sound = feeds.statuses
    cut_off.fit, sound.coordinator = False, "sound"
    feeds.review()
    assert (feeds.absent("old"), feeds.waiting_for("session", "old")) == ([], [])
    assert feeds.choose("old") == "sound"
    sound.fit = False
    feeds.review()
    assert feeds.absent("old") == ["a"]


def test_an_unfit_coordinator_that_writes_still_vouches_for_the_firms() -> None:
    feeds = Feeds(lambda _: None, lambda: None, lambda: None)
    hearing(feeds, ({"old": 8}, [], []), ({}, ["a"], ["a"]))
    feeds.statuses[0].fit = False
    feeds.review()
    assert feeds.absent("old") == []


def test_a_firm_is_named_if_its_return_is_among_the_least_that_some_coordinator_needs() -> None:
    feeds = Feeds(lambda _: None, lambda: None, lambda: None)
    a, b, ac = (({"old": 1}, firms, firms) for firms in (["a"], ["b"], ["a", "c"]))
    assert hearing(feeds, ac, a) == ["a"]
    assert hearing(feeds, b, ac, a) == ["b", "a"]
