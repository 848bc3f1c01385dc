"""Where a run's time went, beside the least that its hardware allows."""

import contextlib
import statistics
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

import msgspec

from enbanc.coordinator.timing.charging import PHASES
from enbanc.domain.timing import Explanation
from enbanc.lab.bench.gauges import Usage
from enbanc.lab.bench.sessions import SessionResult
from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.conditions import Conditions
from enbanc.lab.home import Home
from enbanc.lab.spread import read_spread

_LEAST_IN_GROUP = 5
_BUSIEST_HOSTS = 5


class Group(msgspec.Struct, frozen=True):
    """The means of some sessions."""

    sessions: int
    tokens: float
    seconds: float
    first_token_s: float
    causes: dict[str, float]
    """Seconds, from the sessions' own accounts. The waits for all named firms count as `slower_firms`."""


class Breakdown(msgspec.Struct, frozen=True, kw_only=True):
    limit: float | None
    """The mean tokens/s of a session if the busiest firm computed each token just once, at no other cost."""
    answered_ms: list[float]
    """How long a written token waited until half of the firms had answered, 90% had, and all had."""
    typical: Group | None
    slowest: Group | None
    servers: dict[str, float]
    """The share of the servers' time that each activity took."""
    links: dict[str, float]
    """The share of each kind of link's capacity that was used, as a mean over the firms."""
    machine: dict[str, float]
    """The share of the processors' time in each state."""
    hosts: dict[str, dict[str, float]] = {}
    """The same for each of several machines, the least idle first."""


def measure(
    cluster: Cluster,
    conditions: Conditions | None,
    lanes: int,
    sessions: Sequence[SessionResult],
    usage: Usage,
) -> Breakdown:
    """The cluster must still run. `conditions` is None if they are not known."""
    totals = usage.totals
    ranked = sorted((each for each in sessions if each.id and each.tokens), key=lambda each: each.speed)
    if cluster.manifest.hollow.speed:  # No engine holds those sessions, so their accounts mean nothing.
        ranked = []
    size = max(len(ranked) // 100, _LEAST_IN_GROUP)
    middle = max((len(ranked) - size) // 2, 0)
    waited = [totals[f"engine_{phase}"] / max(totals["engine_tokens"], 1) for phase in PHASES]
    hosts = {host: _shares(own, "machine_") for host, own in usage.hosts.items()}
    return Breakdown(
        limit=limit(conditions, _servers(cluster), lanes, totals) if conditions else None,
        answered_ms=[sum(waited[: at + 1]) for at in range(len(waited))],
        typical=_group(cluster, ranked[middle : middle + size]),
        slowest=_group(cluster, ranked[:size]),
        servers=_shares(totals, "activity_"),
        links=links(conditions, totals, usage.seconds) if conditions else {},
        machine=_shares(totals, "machine_"),
        hosts=dict(sorted(hosts.items(), key=lambda item: item[1].get("idle", 0))),
    )


def limit(
    conditions: Conditions, servers: Mapping[int, int], lanes: int, totals: Mapping[str, float]
) -> float | None:
    """Every firm must compute each written token once, and each token of a prompt that no cache held."""
    slowest_us = max(firm.position_us / servers.get(at, 1) for at, firm in enumerate(conditions.firms))
    if not (slowest_us and (written := totals["engine_tokens"])):
        return None
    computed = 1 + (totals["engine_prompt_tokens"] - totals["engine_cached_tokens"]) / written
    return 1e6 / (lanes * computed * slowest_us)


def links(conditions: Conditions, totals: Mapping[str, float], seconds: float) -> dict[str, float]:
    rates = [firm.link_mbit_s for firm in conditions.firms]
    firms_mbit_s = sum(filter(None, rates)) if all(rates) else None
    kinds = {
        "ingress": (totals["link_up"], conditions.ingress_mbit_s),
        "firms_up": (totals["link_up"], firms_mbit_s),
        "firms_down": (totals["link_down"], firms_mbit_s),
    }
    return {kind: 8e-6 * size / seconds / cap for kind, (size, cap) in kinds.items() if cap and seconds}


def lines(found: Breakdown) -> Iterator[str]:
    def percentages(shares: Mapping[str, float]) -> str:
        return ", ".join(f"{name.replace('_', ' ')} {share:.1%}" for name, share in shares.items())

    yield "where the time went:"
    if found.limit:
        yield f"  the hardware's limit: a mean of {found.limit:.1f} tokens/s"
    yield "  a token's wait for the firms: half {:.1f} ms, 90% {:.1f} ms, all {:.1f} ms".format(
        *found.answered_ms
    )
    for name, group in ("typical", found.typical), ("slowest", found.slowest):
        if group:
            causes = ", ".join(
                f"{cause.replace('_', ' ')} {s:.2f}" for cause, s in group.causes.items() if s >= 0.005
            )
            yield (
                f"  {name} {group.sessions}: {group.tokens:.0f} tokens in {group.seconds:.2f} s, "
                f"the first after {group.first_token_s:.2f} s ({causes})"
            )
    for name, shares in ("servers", found.servers), ("links used", found.links), ("machine", found.machine):
        if shares:
            yield f"  {name}: {percentages(shares)}"
    for host in list(found.hosts)[:_BUSIEST_HOSTS]:
        yield f"    {host}: {percentages(found.hosts[host])}"


def _servers(cluster: Cluster) -> Counter[int]:
    if cluster.manifest.hosts:
        return read_spread(Home(cluster.directory)).servers()
    return Counter(process.firm for process in cluster.manifest.processes if process.firm is not None)


def _shares(totals: Mapping[str, float], prefix: str) -> dict[str, float]:
    parts = {name.removeprefix(prefix): part for name, part in totals.items() if name.startswith(prefix)}
    return {name: part / sum(parts.values()) for name, part in parts.items() if part}


def _group(cluster: Cluster, members: Sequence[SessionResult]) -> Group | None:
    manifest, causes, explained = cluster.manifest, Counter[str](), []
    for each in members:
        with contextlib.suppress(OSError):
            account = fetch(f"{manifest.url}/v1/admin/sessions/{each.id}/timing", manifest.admin_key)
            for item in msgspec.json.decode(account, type=Explanation).causes:
                cause = "slower_firms" if item.cause in ("firm", "other_firms") else item.cause
                causes.update({cause: item.seconds})
            explained.append(each)
    if not explained:
        return None
    return Group(
        sessions=len(explained),
        tokens=statistics.fmean(each.tokens for each in explained),
        seconds=statistics.fmean(each.tokens / each.speed if each.speed else 0 for each in explained),
        first_token_s=statistics.fmean(each.first_token for each in explained),
        causes={cause: seconds / len(explained) for cause, seconds in causes.most_common()},
    )
