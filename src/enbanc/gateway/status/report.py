"""From what the coordinators say to what the operator needs to know."""

from collections.abc import Collection, Iterator, Sequence

import msgspec

from enbanc.domain.health import Coordinator, Firm, FirmState, Report, Server
from enbanc.domain.roster import Roster
from enbanc.gateway.status.certificates import warnings
from enbanc.gateway.status.gauges import Gauges
from enbanc.gateway.status.readings import Interval, merge
from enbanc.gateway.status.servers import Servers
from enbanc.wire.feed import ServerStatus, Status
from enbanc.wire.frames import VERSION

_RECENT = 3
"""How many intervals the headline figures cover."""


def report(
    roster: Roster | None,
    statuses: Sequence[Status],
    expected: Servers,
    intervals: Sequence[Interval],
    gauges: Gauges,
    now: float,
    silent: Collection[str],
) -> Report:
    """`silent` has the firms for which this gateway pauses and refuses the roster's sessions."""
    recent = merge(intervals[-_RECENT:])
    seated = roster.firms if roster else []
    heard = {server.firm for status in statuses for server in status.servers}
    missed = {firm for status in statuses for firms in status.silent.values() for firm in firms}
    firms = [
        _firm(name, roster, statuses, expected, intervals, recent, is_awaited=name in silent)
        for name in [*seated, *sorted((heard | missed).difference(seated))]
    ]
    coordinators = [
        Coordinator(
            name=status.coordinator,
            state="draining" if status.draining else "serving" if status.fit else "unfit",
            sessions=status.sessions,
        )
        for status in sorted(statuses, key=lambda status: status.coordinator)
    ]
    return Report(
        roster=roster.id if roster else None,
        problems=list(_problems(roster, statuses, firms, now)),
        window_s=recent.seconds,
        recent=msgspec.structs.replace(recent.point(), at=now, **gauges._asdict()),
        history=[interval.point() for interval in intervals],
        firms=firms,
        coordinators=coordinators,
    )


def other_versions(coordinators: dict[str, int], statuses: Sequence[Status]) -> Iterator[str]:
    """A line for each other version of the protocol. This gateway itself has met those `coordinators`."""
    heard = {*coordinators.items(), *(peer for status in statuses for peer in status.other_versions.items())}
    for version in sorted({version for _, version in heard}):
        names = ", ".join(sorted(name for name, theirs in heard if theirs == version))
        advice = "Upgrade them." if version < VERSION else "Upgrade the other nodes."
        yield f"Refused for speaking version {version} of the protocol, not {VERSION}: {names}. {advice}"


def _firm(
    name: str,
    roster: Roster | None,
    statuses: Sequence[Status],
    expected: Servers,
    intervals: Sequence[Interval],
    recent: Interval,
    *,
    is_awaited: bool,
) -> Firm:
    links = [server for status in statuses for server in status.servers if server.firm == name]
    numbers = {link.server for link in links}.union(number for firm, number in expected if firm == name)
    servers = [
        _server(number, [link for link in links if link.server == number]) for number in sorted(numbers)
    ]
    weights = {member.firm: member.weight for member in roster.members} if roster else {}
    judged_by = roster if name in weights else None
    lacking = [name in _lacked(status, judged_by) for status in statuses]
    state: FirmState = "serving"
    if not statuses:
        state = "unknown"
    elif is_awaited or all(lacking):
        state = "silent"
    elif name not in weights and not any(server.coordinators for server in servers):
        state = "unseated"
    elif any(lacking) or not servers or any(server.state != "serving" for server in servers):
        state = "degraded"
    return Firm(
        name=name,
        share=weights[name] / sum(weights.values()) if name in weights else None,
        state=state,
        servers=servers,
        latency_ms=recent.latency_ms(name),
        stalls=recent.firms[name]["stalls"],
        bytes_per_s=recent.per_second(recent.firms[name]["bytes_in"]),
        expires_at=min((link.expires_at for link in links if link.expires_at), default=None),
        latency_history=[interval.latency_ms(name) for interval in intervals],
    )


def _lacked(status: Status, roster: Roster | None) -> set[str]:
    """The firms that are silent for this roster, or for any if none is given."""
    return set(status.silent.get(roster.id, ())) if roster else set().union(*status.silent.values())


def _server(number: int, links: list[ServerStatus]) -> Server:
    """One server, as the coordinator with the worst view of it sees it."""
    if not links:
        return Server(number=number, state="silent", detail="not connected", coordinators=0)
    worst = max(links, key=lambda link: ("serving", "silent", "refused").index(link.state))
    serving = sum(link.state == "serving" for link in links)
    return Server(
        number=number,
        state=worst.state,
        detail=worst.detail,
        coordinators=serving,
        release=worst.release,
        lacks=worst.lacks,
    )


def _problems(
    roster: Roster | None, statuses: Sequence[Status], firms: list[Firm], now: float
) -> Iterator[str]:
    if roster is None:
        yield "There is no current roster, so no session can start."
    if not statuses:
        yield "This gateway hears no coordinator, so nothing is being written."
        return
    if silent := [firm.name for firm in firms if firm.state == "silent" and firm.share is not None]:
        yield f"No answer from {', '.join(silent)}. Sessions are paused, and new ones are refused."
    for status in statuses:
        if lacking := _lacked(status, roster).difference(silent):
            yield f"{status.coordinator} gets no answer from {', '.join(sorted(lacking))}, though others do."
        elif not status.fit and not silent:
            yield f"{status.coordinator} takes no sessions: it lacks the store, a firm or processor time."
    for earlier in sorted({name for status in statuses for name in status.silent} - {roster and roster.id}):
        if absent := {firm for status in statuses for firm in status.silent.get(earlier, ())}.difference(
            silent
        ):
            yield (
                f"Sessions of the earlier roster {earlier} wait for {', '.join(sorted(absent))}. "
                f"New sessions do not. To end the wait: enbanc rosters retire {earlier}"
            )
    if disputed := {firm for status in statuses for blamed in status.paused.values() for firm in blamed}:
        yield f"Some sessions are paused on account of {', '.join(sorted(disputed))}."
    for firm in firms:
        for server in firm.servers:
            if server.state == "refused" and firm.share is not None:
                yield f"{firm.name}/{server.number} is refused: {server.detail}"
            elif server.state == "silent" and firm.state == "degraded" and firm.share is not None:
                name = f"{firm.name}/{server.number}"
                yield f"{name} is silent. If it is gone for good: enbanc status --forget {name}"
    expiries = [(firm.name, firm.expires_at) for firm in firms]
    yield from warnings([*expiries, *((each.coordinator, each.expires_at) for each in statuses)], now)
