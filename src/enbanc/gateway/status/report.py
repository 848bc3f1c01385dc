"""From what the coordinators say to what the operator needs to know."""

import time
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Sequence

import msgspec

from enbanc.domain.health import Cell, Concern, Coordinator, Firm, FirmState, Report, Server
from enbanc.domain.roster import Roster
from enbanc.gateway.status.certificates import warnings
from enbanc.gateway.status.gauges import Gauges
from enbanc.gateway.status.readings import Interval, merge
from enbanc.gateway.status.servers import Servers
from enbanc.wire.feed import RECENT_S, ServerName, ServerStatus, Status, View, by_cell
from enbanc.wire.silences import Silences
from enbanc.wire.versions import refusal

_RECENT = 3
"""How many intervals the headline figures cover."""
_FEW = 3
"""If a firm has more servers than this with one fault, they share a sentence."""
_SILENT = "is silent. If it is gone for good: enbanc status --forget"
_Links = list[tuple[int, ServerStatus]]
"""One server, as each of its coordinators sees it, with that one's cell."""


def report(
    roster: Roster | None,
    views: Sequence[View],
    expected: Servers,
    intervals: Sequence[Interval],
    gauges: Gauges,
    now: float,
    silences: Silences,
    others: Sequence[Concern] = (),
    unheard: Collection[str] = (),
    changing: Collection[ServerName] = (),
) -> Report:
    """`unheard` has the coordinators that are missed, and `changing` the servers that are coming or going."""
    recent, statuses = merge(intervals[-_RECENT:]), [view.status for view in views]
    # The last reading may be some seconds old, and a new gateway has none.
    for firm, seconds in silences.within(max(recent.seconds, RECENT_S), time.monotonic()).items():
        recent.silent_s[firm] = max(recent.silent_s.get(firm, 0), seconds)
    sizes = Counter(status.cell for status in statuses)
    servers, expiries = _servers(views, expected)
    seated = roster.firms if roster else []
    silent = silences.everywhere.get(roster.id, []) if roster else []
    missed = {firm for status in statuses for firms in status.silent.values() for firm in firms}
    weights = {member.firm: member.weight for member in roster.members} if roster else {}
    firms = [
        Firm(
            name=name,
            share=weights[name] / sum(weights.values()) if name in weights else None,
            state=_state(name, roster, statuses, servers[name], sizes, is_awaited=name in silent),
            servers=servers[name],
            latency_ms=recent.latency_ms(name),
            stalls=recent.stalls(name),
            bytes_per_s=recent.per_second(recent.firms[name]["bytes_in"]),
            expires_at=expiries.get(name) or None,
            latency_history=[interval.latency_ms(name) for interval in intervals],
        )
        for name in [*seated, *sorted(missed.union(expiries).difference(seated))]
    ]
    cells = [_cell(*each, roster, silences) for each in sorted(by_cell(views).items())]
    coordinators = [
        Coordinator(
            name=status.coordinator,
            state="draining" if status.draining else "serving" if status.fit else "unfit",
            sessions=status.sessions,
            cell=status.cell,
        )
        for status in statuses
    ]
    coordinators += [Coordinator(name=name, state="unheard", sessions=0) for name in unheard]
    concerns = [*others, *_concerns(roster, statuses, firms, cells, changing, now)]
    return Report(
        roster=roster.id if roster else None,
        problems=list(dict.fromkeys(each.sentence for each in concerns)),
        concerns=concerns,
        window_s=recent.seconds,
        recent=msgspec.structs.replace(recent.point(), at=now, **gauges._asdict()),
        history=[interval.point() for interval in intervals],
        firms=firms,
        cells=cells,
        coordinators=sorted(coordinators, key=lambda each: each.name),
    )


def other_versions(coordinators: dict[str, int], statuses: Sequence[Status]) -> Iterator[Concern]:
    """A line for each other version of the protocol. This gateway itself has met those `coordinators`."""
    heard = {*coordinators.items(), *(peer for status in statuses for peer in status.other_versions.items())}
    for version in sorted({version for _, version in heard}):
        yield Concern("other", "", refusal(version, [name for name, theirs in heard if theirs == version]))


def _servers(
    views: Sequence[View], expected: Servers
) -> tuple[defaultdict[str, list[Server]], dict[str, float]]:
    """Each firm's servers, and for each firm that is connected, when its first certificate expires."""
    links: dict[ServerName, _Links] = {name: [] for name in expected}
    expiries: dict[str, float] = {}
    for view in views:
        for link in view.servers:
            links.setdefault((link.firm, link.server), []).append((view.status.cell, link))
            expiries[link.firm] = min(filter(None, (expiries.get(link.firm), link.expires_at)), default=0)
    servers = defaultdict[str, list[Server]](list)
    for firm, number in sorted(links):
        servers[firm].append(_server(number, links[firm, number]))
    return servers, expiries


def _state(
    name: str,
    roster: Roster | None,
    statuses: Sequence[Status],
    servers: list[Server],
    sizes: Counter[int],
    *,
    is_awaited: bool,
) -> FirmState:
    judged_by = roster if roster and name in roster.firms else None
    lacking = [name in _lacked(status, judged_by) for status in statuses]
    if not statuses:
        return "unknown"
    if is_awaited or all(lacking):
        return "silent"
    if not judged_by and not any(server.coordinators for server in servers):
        return "unseated"
    is_whole = all(each.state == "serving" and each.coordinators >= _due(each, sizes) for each in servers)
    return "serving" if servers and is_whole and not any(lacking) else "degraded"


def _due(server: Server, sizes: Counter[int]) -> int:
    """How many coordinators it should reach, given how many each cell has."""
    return sum(sizes[cell] for cell in server.cells)


def _cell(number: int, views: list[View], roster: Roster | None, silences: Silences) -> Cell:
    firms = set(roster.firms if roster else ())
    waits_for = silences.at(views[0].status, roster.id) if roster else []
    links = [link for view in views for link in view.servers if link.firm in firms and not link.guest]
    serving = Counter((link.firm, link.server) for link in links if link.state == "serving")
    is_whole = all(serving[link.firm, link.server] == len(views) for link in links) and all(
        view.status.fit and not _lacked(view.status, roster) for view in views
    )
    return Cell(
        number=number,
        state="paused" if waits_for else "serving" if is_whole else "degraded",
        coordinators=len(views),
        servers=len(serving),
        sessions=sum(view.status.sessions for view in views),
        waits_for=waits_for,
    )


def _lacked(status: Status, roster: Roster | None) -> set[str]:
    """The firms that are silent for this roster, or for any if none is given."""
    return set(status.silent.get(roster.id, ())) if roster else set().union(*status.silent.values())


def _server(number: int, links: _Links) -> Server:
    """One server, as the coordinator with the worst view of it sees it."""
    if not links:
        return Server(number=number, state="silent", detail="not connected", coordinators=0)
    own = [(cell, link) for cell, link in links if not link.guest]
    links = own or links
    worst = max((link for _, link in links), key=lambda x: ("serving", "silent", "refused").index(x.state))
    serving = sum(link.state == "serving" for _, link in links)
    return Server(
        number=number,
        state=worst.state,
        detail=worst.detail,
        coordinators=serving,
        cells=sorted({cell for cell, _ in own}),
        release=worst.release,
    )


def _concerns(
    roster: Roster | None,
    statuses: Sequence[Status],
    firms: list[Firm],
    cells: list[Cell],
    changing: Collection[ServerName],
    now: float,
) -> Iterator[Concern]:
    if roster is None:
        yield Concern("other", "", "There is no current roster, so no session can start.")
    if not statuses:
        yield Concern("sessions", "", "This gateway hears no coordinator, so nothing is being written.")
        return
    silent = [firm.name for firm in firms if firm.state == "silent" and firm.share is not None]
    sentence = f"No answer from {', '.join(silent)}. Sessions are paused, and new ones are refused."
    yield from (Concern("firm", name, sentence) for name in silent)
    awaited = {cell.number: {*silent, *cell.waits_for} for cell in cells}
    for cell in cells:
        if own := [name for name in cell.waits_for if name not in silent]:
            sentence = f"No answer from {', '.join(own)} in cell {cell.number}. Only its sessions are paused."
            yield from (Concern("firm", name, sentence) for name in own)
    for status in statuses:
        name = status.coordinator
        if lacking := ", ".join(sorted(_lacked(status, roster) - awaited[status.cell])):
            yield Concern("node", name, f"{name} gets no answer from {lacking}, though others do.")
        elif not status.fit and not awaited[status.cell]:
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
    sizes = Counter(status.cell for status in statuses)
    for firm in firms:
        yield from _ailing(firm, sizes, changing) if firm.share is not None else ()
    expiries = [(firm.name, firm.expires_at) for firm in firms]
    yield from warnings([*expiries, *((each.coordinator, each.expires_at) for each in statuses)], now)


def _ailing(firm: Firm, sizes: Counter[int], changing: Collection[ServerName]) -> Iterator[Concern]:
    """A sentence for each server, unless many have the same fault. A change takes a moment, and is none."""
    alike = defaultdict[str, list[str]](list)
    for server in firm.servers:
        name, due = f"{firm.name}/{server.number}", _due(server, sizes)
        if server.state == "refused" and server.detail:
            alike[f"is refused: {server.detail}"].append(name)
        elif firm.state != "degraded" or (firm.name, server.number) in changing:
            continue
        elif server.state == "silent" and not (changing and server.coordinators):  # A new link starts so.
            alike[_SILENT].append(name)
        elif not changing and len(firm.servers) > 1 and server.coordinators < due:
            alike[f"reaches only {server.coordinators} of {due} coordinators."].append(name)
    for fault, names in alike.items():
        numbers = ", ".join(name.rpartition("/")[2] for name in names)
        for name in names:
            subject, example = name, name
            if len(names) > _FEW:
                subject, example = f"Each of {firm.name}'s servers {numbers}", f"{firm.name}/N"
            yield Concern("server", name, f"{subject} {fault}" + f" {example}" * (fault == _SILENT))
