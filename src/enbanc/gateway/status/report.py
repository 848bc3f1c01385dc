"""From what the coordinators say to what the operator needs to know."""

from collections.abc import Collection, Iterator, Sequence

import msgspec

from enbanc.domain.health import Concern, Coordinator, Firm, FirmState, Report, Server
from enbanc.domain.roster import Roster
from enbanc.gateway.status.certificates import warnings
from enbanc.gateway.status.gauges import Gauges
from enbanc.gateway.status.readings import Interval, merge
from enbanc.gateway.status.servers import Servers
from enbanc.wire.feed import ServerStatus, Status
from enbanc.wire.versions import refusal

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
    others: Sequence[Concern] = (),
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
    concerns = [*others, *_concerns(roster, statuses, firms, now)]
    return Report(
        roster=roster.id if roster else None,
        problems=list(dict.fromkeys(each.sentence for each in concerns)),
        concerns=concerns,
        window_s=recent.seconds,
        recent=msgspec.structs.replace(recent.point(), at=now, **gauges._asdict()),
        history=[interval.point() for interval in intervals],
        firms=firms,
        coordinators=coordinators,
    )


def other_versions(coordinators: dict[str, int], statuses: Sequence[Status]) -> Iterator[Concern]:
    """A line for each other version of the protocol. This gateway itself has met those `coordinators`."""
    heard = {*coordinators.items(), *(peer for status in statuses for peer in status.other_versions.items())}
    for version in sorted({version for _, version in heard}):
        yield Concern("other", "", refusal(version, [name for name, theirs in heard if theirs == version]))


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
    elif any(lacking) or not servers or any(not _is_whole(server, statuses) for server in servers):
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


def _is_whole(server: Server, statuses: Sequence[Status]) -> bool:
    return server.state == "serving" and server.coordinators >= len(statuses)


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
    )


def _concerns(
    roster: Roster | None, statuses: Sequence[Status], firms: list[Firm], now: float
) -> Iterator[Concern]:
    if roster is None:
        yield Concern("other", "", "There is no current roster, so no session can start.")
    if not statuses:
        yield Concern("sessions", "", "This gateway hears no coordinator, so nothing is being written.")
        return
    silent = [firm.name for firm in firms if firm.state == "silent" and firm.share is not None]
    sentence = f"No answer from {', '.join(silent)}. Sessions are paused, and new ones are refused."
    yield from (Concern("firm", name, sentence) for name in silent)
    for status in statuses:
        name = status.coordinator
        if lacking := ", ".join(sorted(_lacked(status, roster).difference(silent))):
            yield Concern("node", name, f"{name} gets no answer from {lacking}, though others do.")
        elif not status.fit and not silent:
            sentence = f"{name} takes no sessions: it lacks the store, a firm or processor time."
            yield Concern("node", name, sentence)
    for earlier in sorted({name for status in statuses for name in status.silent} - {roster and roster.id}):
        absent = sorted({firm for status in statuses for firm in status.silent.get(earlier, ())} - {*silent})
        sentence = (
            f"Sessions of the earlier roster {earlier} wait for {', '.join(absent)}. "
            f"New sessions do not. To end the wait: enbanc rosters retire {earlier}"
        )
        yield from (Concern("firm", name, sentence) for name in absent)
    if blamed := {firm for status in statuses for names in status.paused.values() for firm in names}:
        yield Concern("sessions", "", f"Some sessions are paused on account of {', '.join(sorted(blamed))}.")
    for firm in firms:
        for server in firm.servers if firm.share is not None else ():
            name, reached = f"{firm.name}/{server.number}", f"{server.coordinators} of {len(statuses)}"
            if server.state == "refused":
                yield Concern("server", name, f"{name} is refused: {server.detail}")
            elif firm.state == "degraded" and server.state == "silent":
                sentence = f"{name} is silent. If it is gone for good: enbanc status --forget {name}"
                yield Concern("server", name, sentence)
            elif firm.state == "degraded" and len(firm.servers) > 1 and not _is_whole(server, statuses):
                yield Concern("server", name, f"{name} reaches only {reached} coordinators.")
    expiries = [(firm.name, firm.expires_at) for firm in firms]
    yield from warnings([*expiries, *((each.coordinator, each.expires_at) for each in statuses)], now)
