"""`bench --publish`: the workload's commonest templates become published precedents for one run."""

import contextlib
import time
from collections.abc import Callable, Iterable, Iterator

from enbanc.client import Client
from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.routes.precedents import NewPrecedent
from enbanc.gateway.routes.views import Deleted
from enbanc.lab.bench.gauges import read_metrics
from enbanc.lab.cluster import Cluster
from enbanc.store.tables.precedents import Precedent

_POLL_S = 0.25
_STUCK_S = 10.0


@contextlib.contextmanager
def published(
    cluster: Cluster, templates: Iterable[str], tokenizer: Tokenizer, say: Callable[[str], None]
) -> Iterator[None]:
    """Publish up to half of `cache_tokens`, wait for the servers to read them, and withdraw them after."""
    admin, room = Client([cluster.url], cluster.manifest.admin_key), cluster.conditions.cache_tokens // 2
    with contextlib.ExitStack() as stack:
        count = 0
        for text in dict.fromkeys(templates):
            if (room := room - len(tokenizer.encode(text))) < 0:
                break
            count += 1
            new = NewPrecedent(f"Benchmark template {count}", text)
            precedent = admin.call("POST", "/v1/admin/precedents", Precedent, new)
            stack.callback(admin.call, "DELETE", f"/v1/admin/precedents/{precedent.id}", Deleted)
        say(f"Published {count} templates, of which every server has read {_await_warmth(cluster, count)}")
        yield


def _await_warmth(cluster: Cluster, wanted: int) -> int:
    """It stops waiting if the count stands still, as it does when a model cannot share prefixes."""
    warm, rose_at = 0, time.monotonic()
    while warm < wanted and time.monotonic() - rose_at < _STUCK_S:
        time.sleep(_POLL_S)
        families = (each for each in read_metrics(cluster) if each.name == "enbanc_server_warm_precedents")
        least = int(min((sample.value for family in families for sample in family.samples), default=0))
        if least > warm:
            warm, rose_at = least, time.monotonic()
    return warm
