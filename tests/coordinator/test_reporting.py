"""A gateway's picture of the servers, which is built from changes and surveys."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from enbanc.coordinator.reporting import Reporter
from enbanc.wire.channel import encode
from enbanc.wire.feed import RECENT_S, ServerNews, ServerStatus, Status, Survey
from enbanc.wire.feeds import _INBOX, Feeds, _Feed
from enbanc.wire.link import ServerReport
from tests.coordinator.court import HELLO, Court, until
from tests.gateway.test_status import server


class Listener(_Feed):
    """A feed with no socket."""

    def __init__(self, feeds: Feeds, name: str = "c0") -> None:
        super().__init__(feeds, name)
        self.sent: list[bytes] = []
        self.hear(Status(name, 0, {}, {}, {}, {}))

    def hear(self, message: msgspec.Struct | None) -> None:
        self.on_message(_INBOX.decode(msgspec.msgpack.encode(message)))

    def write(self, frames: bytes) -> None:
        self.sent.append(frames)


class Link:
    def __init__(self, told: ServerStatus) -> None:
        self.told = told

    def status(self) -> ServerStatus:
        return self.told


@pytest.fixture
def feeds() -> Feeds:
    return Feeds(lambda _: None, lambda: None, lambda: None)


async def test_only_changes_are_sent_and_they_add_up_to_the_whole(court: Court, feeds: Feeds, monkeypatch):
    monkeypatch.setattr("enbanc.coordinator.firms.links.SILENCE_S", 600)
    for number in range(3):
        await court.join(replace(HELLO, server=number))
    await until(lambda: len(court.panel.seats) == 3)
    reporter, links, feed = Reporter(), court.links.servers, Listener(feeds)

    def states() -> dict[int, str]:
        news = reporter.look(links.values(), 0)
        assert len(news.changed) + len(news.gone) == 1
        feed.hear(news)
        return {number: each.state for (_, number), each in feeds.servers.items()}

    reporter.look(links.values(), 0)
    feed.hear(reporter.everything())
    assert list(feeds.servers.values()) == [each.status() for each in links.values()]
    links["a", 0].on_message(ServerReport(passes=9, read=70))
    assert reporter.look(links.values(), 0) is None
    links["a", 1].heard_at -= 601
    assert states() == {0: "serving", 1: "silent", 2: "serving"}
    links["a", 2].close("gone")
    assert states() == {0: "serving", 1: "silent"}


async def test_a_server_that_has_connected_again_between_two_looks_is_there(feeds: Feeds) -> None:
    reporter, feed = Reporter(), Listener(feeds)
    for release in "12":
        feed.hear(reporter.look([Link(server("a", release=release))], 0))
        assert feeds.servers["a", 0].release == release


async def test_a_server_serves_until_every_coordinator_has_lost_it(feeds: Feeds) -> None:
    first, second = Listener(feeds, "first"), Listener(feeds, "second")
    first.hear(ServerNews([server("a")]))
    second.hear(ServerNews([server("a", state="silent")]))
    assert feeds.servers["a", 0].state == "serving"
    first.on_close("lost")
    assert feeds.servers["a", 0].state == "silent"
    second.on_close("lost")
    assert not feeds.servers


def test_a_firms_totals_outlast_its_links() -> None:
    reporter = Reporter()
    reporter.look([Link(server("a", answers=7, waited_s=3, stalls=1))], 0)
    reporter.look([], 1)
    assert reporter.totals() == {"a": (0, 7, 3000, 1)}
    reporter.look([Link(server("a", answers=1))], 2)
    assert reporter.totals() == {"a": (0, 8, 3000, 1)}


async def test_surveys_share_a_question_and_go_on_without_a_coordinator_that_does_not_answer(
    feeds: Feeds, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("enbanc.wire.feeds._FRESH_S", 600)
    reporter, link, well, frozen = Reporter(), Link(server("a")), Listener(feeds), Listener(feeds, "frozen")
    frozen.hear(ServerNews([server("b")]))
    for now in range(60):
        link.told = server("a", passes=now)
        reporter.look([link], now)
    surveys = asyncio.gather(feeds.survey(), feeds.survey())
    await until(lambda: well.sent)
    well.hear(reporter.figures())
    for answered, unanswered in [*await surveys, await feeds.survey()]:
        assert [each.passes for each in (*answered.earlier, *answered.servers)] == [59 - RECENT_S, 59]
        assert (unanswered.servers, unanswered.earlier) == ([server("b")], None)
    assert well.sent == frozen.sent == [encode(Survey())]
