"""Fixtures that every package's tests may use."""

import gc
from collections.abc import Callable, Iterator

import hypothesis
import pytest

from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import Conditions, Firm, plain

hypothesis.settings.register_profile("seeded", derandomize=True, deadline=None, database=None)
hypothesis.settings.load_profile("seeded")


def pytest_collection_finish() -> None:
    """A full collection that visits every library and test would stall whichever test was running."""
    gc.freeze()


@pytest.fixture
def start_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., Cluster]]:
    """Starts clusters of the test's own: `start_cluster(conditions, *flags_of_up)`.

    On a slow machine, sessions beyond four wait in the queue. Pass `queue=False` if all must run together.
    """
    clusters: list[Cluster] = []

    def start(
        conditions: Conditions | None = None, *options: str, queue: bool = True, gateway: str = ""
    ) -> Cluster:
        directory = tmp_path_factory.mktemp("cluster")
        if settings := "speed_floor = 0\n" * (not queue) + gateway:
            (directory / "gateway.toml").write_text(settings)
        clusters.append(Cluster(directory, conditions or plain(3), options))
        return clusters[-1].start()

    yield start
    for cluster in clusters:
        cluster.stop()


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Three firms of uneven weight, for tests that break nothing."""
    conditions = Conditions((Firm(weight=1), Firm(weight=2), Firm(weight=4.5)))
    with Cluster(tmp_path_factory.mktemp("shared"), conditions) as cluster:
        yield cluster
