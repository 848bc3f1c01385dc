"""A server's waits end when their causes do."""

from enbanc.worker.cache import Bounds
from enbanc.worker.joining.routes import Route, Routes
from tests.worker.test_cache import Firms, text


def test_a_retired_coordinators_listed_address_is_asked_for_the_others():
    routes = Routes(["old:1"])
    routes.learn({"first": "old:1", "second": "private:2"})
    assert routes.to("second") == [[Route("private:2")]]
    routes.learn({"second": "private:2", "third": "private:3"})
    assert routes.to("second") == [[Route("old:1", "second")], [Route("private:2")]]


def test_a_precedent_that_parked_sessions_left_no_room_for_is_read_once_they_have_gone(monkeypatch):
    firms = Firms(Bounds(300))
    with monkeypatch.context() as parking:
        parking.setattr(firms.caches.table, "parked", lambda: Bounds(250, 0))
        firms.caches.tick(0)
        firms.publish("form", text(0, 100))
        firms.score(0)
    assert (firms.caches.use.cold_precedents, firms.caches.has_chores) == (1, False)
    firms.caches.tick(1)
    while firms.caches.has_chores:
        firms.score(0)
    assert firms.caches.use.cold_precedents == 0
