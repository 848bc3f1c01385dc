"""The one comparison of what is expected with what is there. The status, metrics and alerts all show it."""

import asyncio
import time
from collections.abc import Sequence

from enbanc.domain.health import Concern, Report
from enbanc.gateway.context import Gateway
from enbanc.gateway.status import certificates, servers
from enbanc.gateway.status.gauges import Gauges
from enbanc.gateway.status.readings import Interval
from enbanc.gateway.status.report import other_versions, report
from enbanc.store.tables.accounts import RULES_IN_DOUBT
from enbanc.wire.feed import View


async def assess(gateway: Gateway, views: Sequence[View], intervals: Sequence[Interval] = ()) -> Report:
    feeds, statuses = gateway.coordinators.feeds, [view.status for view in views]
    roster, (expected, changing), ((unheard, missed), expiries), damage, is_restored = await asyncio.gather(
        gateway.store.rosters.current(),
        servers.expected(gateway.store),
        noted(gateway),
        gateway.damage.problems(),
        gateway.store.accounts.is_everybody_masked(),
    )
    found = [Concern("damage", "", sentence) for sentence in damage]
    found += [Concern("other", "", RULES_IN_DOUBT)] * is_restored
    for name in sorted({name for each in statuses for name in each.stranded}):
        found.append(
            Concern("node", name, f"{name} cannot reach the store, and sends its clients elsewhere.")
        )
    found += missed
    if failure := gateway.admission.failure:
        found.append(Concern("node", gateway.coordinators.name, f"No session leaves the queue: {failure}"))
    expiries |= {name: node.expires_at for name, node in gateway.store_watch.nodes().items() if node}
    found += certificates.warnings(expiries.items(), time.time())
    found += other_versions(feeds.other_versions.recent, statuses)
    found += [Concern("store", "", sentence) for sentence in gateway.store_watch.problems()]
    gauges = Gauges.of(statuses, gateway.admission.gate)
    return report(
        roster, views, expected, intervals, gauges, time.time(), feeds.silences, found, unheard, changing
    )


async def noted(gateway: Gateway) -> tuple[tuple[set[str], list[Concern]], dict[str, float]]:
    """What the store remembers for the report, once it has been told what is new."""
    feeds = gateway.coordinators.feeds
    own = {name: expiry() for name, expiry in gateway.metrics.expiries.items()}
    return await asyncio.gather(
        servers.missed_nodes(gateway.store, feeds.statuses, gateway.coordinators.name),
        certificates.of_gateways(gateway.store, own, time.time()),
    )
