"""Which parts are slow. It goes by what sessions have lately waited for, as their own accounts do."""

import functools
import statistics
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

from msgspec.structs import asdict

from enbanc.domain.health import Limit, Pace, Slow
from enbanc.wire.feed import RECENT_S, STANDING_S, Status, View, by_cell
from enbanc.wire.twins import LinkFault

EVERY_S, SPAN_S = 1.0, RECENT_S + 1
KEEP = round(SPAN_S / EVERY_S)
"""How often a gateway keeps the coordinators' statuses for `Recent`, and how many."""
_SHARE = 1 / 3
"""A part is named if it takes this much of the time."""
_LEAST_S = 1.0
"""Less of the sessions' time shows nothing."""
_SLOWER, _LEAST_EXCESS_S = 1.25, 0.02
"""A server's usual answer is slow if it takes this multiple of the others' median, and this much longer."""
_SLOWER_THAN_TWINS = 3
_FEWEST_SAMPLES = 3
_READING_SHARE = 0.1
_WRITING = "rounds", "drafter", "coordinator", "store"
"""With the waits for firms. A prompt that is being read, or that waits for its turn, blames nobody."""
_LIMITS: dict[Limit, str] = {
    "compute": "its model's passes",
    "link": "sending them over its link",
    "distance": "the round trip",
}
_FAULTS: dict[LinkFault, str] = {"slow": "is slow or full", "cut": "is down"}
_Sums = defaultdict[str, float]


class Recent:
    """How the totals of the coordinators in `views` have grown since some earlier moments."""

    def __init__(
        self, moments: Iterable[Sequence[Status]], views: Sequence[View], silent_s: Mapping[str, float]
    ) -> None:
        self.silent_s = silent_s
        """For how long each firm has lately paused sessions."""
        self.causes: dict[str, _Sums] = {}
        self.writing_s: _Sums = defaultdict(float)
        """Both by coordinator."""
        self.firms: _Sums = defaultdict(float)
        self.mute: dict[str, float] = {}
        """Each server's share of the time, at the coordinator that heard it best."""
        self.gateways: _Sums = defaultdict(float)
        """Each one's share of the time, at the coordinator with the worst view."""
        self.delays: defaultdict[tuple[str, int], _Sums] = defaultdict(lambda: defaultdict(float))
        self.second_drafters: dict[str, float] = {}
        """By coordinator, the share of the time for which it was late."""
        self.standing = Counter[str]()
        self.reading: set[str] = set()
        """The firms that have a new server, or read long texts, or short ones for much of the time."""
        self.twin_faults: dict[tuple[str, int], dict[int, LinkFault]] = {}
        """Of each server that served both at the first moment and at the last."""
        self._moments, self._views = list(moments), views
        past = defaultdict[str, list[Status]](list)
        for status in (each for moment in self._moments for each in moment):
            past[status.coordinator].append(status)
        for view in views:
            last = view.status
            # With a greater total, it has restarted since.
            first = next((x for x in past[last.coordinator] if x.spent.seconds <= last.spent.seconds), last)
            if last.spent.seconds - first.spent.seconds >= _LEAST_S:
                self._add(first, view)

    @functools.cached_property
    def cells(self) -> dict[int, "Recent"]:
        """The same for each cell. What holds up one cell of ten is a small share of the whole."""
        if len(cells := by_cell(self._views)) == 1:
            return dict.fromkeys(cells, self)
        return {cell: Recent(self._moments, cells[cell], self.silent_s) for cell in sorted(cells)}

    def _add(self, first: Status, view: View) -> None:
        last = view.status
        name, before, after = last.coordinator, first.spent, last.spent
        causes = self.causes[name] = defaultdict(float, _growth(before.causes, after.causes))
        self.writing_s[name] = sum(causes[cause] for cause in _WRITING)
        for firm, seconds in _growth(before.firms, after.firms):
            self.firms[firm] += seconds
            self.writing_s[name] += seconds
        span_s = after.seconds - before.seconds
        for gateway, seconds in _growth(before.gateways, after.gateways):
            self.gateways[gateway] = max(self.gateways[gateway], min(seconds / span_s, 1))
        for part, seconds in _silences(first, view).items():
            self.mute[part] = min(self.mute.get(part, 1), seconds / span_s)
        self.second_drafters[name] = (after.second_drafter - before.second_drafter) / span_s
        if view.earlier is None:
            return
        silent = {firm for firms in last.silent.values() for firm in firms}
        self.standing.update({firm: count for firm, count in last.standing.items() if firm not in silent})
        earlier = {(each.firm, each.server): each for each in view.earlier}
        for server in view.servers:
            then = earlier.get((server.firm, server.server))
            read_s = (server.read - then.read) * server.token_s if then else span_s
            if read_s >= _READING_SHARE * span_s or (then and server.read_apart > then.read_apart):
                self.reading.add(server.firm)
            if then and then.state == server.state == "serving":
                self.twin_faults.setdefault((server.firm, server.server), {}).update(server.twin_faults)
            delays = then.delays if then else None
            start = asdict(delays) if delays and delays.samples <= server.delays.samples else {}
            for part, amount in _growth(start, asdict(server.delays)):
                self.delays[server.firm, server.server][part] += amount

    def share(self, seconds: float) -> float:
        """Of the time of all sessions that were being written."""
        return _share(seconds, sum(self.writing_s.values()))

    @functools.cached_property
    def answers(self) -> dict[tuple[str, int], dict[Limit, float]]:
        """The parts of each working server's usual answer."""
        return {
            server: {limit: sums[f"{limit}_s"] / sums["samples"] for limit in _LIMITS}
            for server, sums in sorted(self.delays.items())
            if sums["samples"] >= _FEWEST_SAMPLES
        }


def pace(recent: Recent, firms: Collection[str]) -> Pace | None:
    """The one of `firms` that holds the others up most. Every commit needs every firm."""
    return next(_holding_up(recent, firms), None) or _fullest(recent, firms)


def slow_parts(recent: Recent, firms: Collection[str]) -> Iterator[Slow]:
    """All that `pace` does not say."""
    standing = Counter[str]()
    for cell in recent.cells.values():
        standing.update({firm: count for firm, count in cell.standing.items() if firm not in cell.reading})
    for firm, count in sorted(standing.items()):
        sessions = "1 session has" if count == 1 else f"{count:,} sessions have"
        waits = f"{sessions} waited over {STANDING_S:g} s for {firm}"
        yield Slow("firm", firm, f"{waits}, although it is connected and is not busy reading prompts.")
    awaited = list(_holding_up(recent, firms))
    for each in awaited[1:]:
        yield Slow("firm", each.firm, f"{each.firm} is slow too, limited by {each.limit}. {each.detail}")
    named = {each.firm for each in awaited}
    for number, cell in recent.cells.items():
        for each in _holding_up(cell, [firm for firm in firms if firm not in named]):
            said = f"{each.firm} is slow in cell {number}, limited by {each.limit}."
            yield Slow("firm", each.firm, f"{said} {each.detail}")
            awaited.append(each)
    if (share := recent.share(sum(causes["store"] for causes in recent.causes.values()))) >= _SHARE:
        detail = f"The store is slow or cannot write: text waited to be saved {share:.0%} of the time."
        yield Slow("store", "store", detail)
    for name, causes in sorted(recent.causes.items()):
        if (share := _share(causes["coordinator"], _all_s(causes, recent.writing_s[name]))) >= _SHARE:
            detail = f"{name} lacks processor time: its sessions waited for it {share:.0%} of the time."
            yield Slow("coordinator", name, detail)
        if (share := _share(causes["drafter"], causes["drafter"] + causes["rounds"])) >= _SHARE:
            detail = f"The drafter of {name} is slow or stopped: {share:.0%} of rounds lacked its guesses."
            yield Slow("drafter", name, detail)
        if (share := recent.second_drafters[name]) >= _SHARE:
            detail = f"The second drafter of {name} was slow or stopped {share:.0%} of the time."
            yield Slow("second_drafter", name, detail)
    for name, share in sorted(recent.gateways.items()):
        if share >= _SHARE:
            yield Slow("gateway", name, f"{name} was unresponsive or fully busy {share:.0%} of the time.")
    servers, named = list(_slow_twins(recent, firms)), {each.firm for each in awaited}
    yield from (each for each in servers if each.name.rpartition("/")[0] not in named)
    yield from _slow_links(recent, firms, {each.name for each in servers})


def _holding_up(recent: Recent, firms: Collection[str]) -> Iterator[Pace]:
    for firm in sorted(firms, key=lambda firm: -recent.firms[firm]):
        if (share := recent.share(recent.firms[firm])) >= _SHARE and not _has_slow_server_only(recent, firm):
            limit, evidence = _limit(recent, firm)
            yield Pace(
                firm=firm, limit=limit, detail=f"Sessions waited for it {share:.0%} of the time. {evidence}"
            )


def _has_slow_server_only(recent: Recent, firm: str) -> bool:
    """A slow server beside a sound one is named in place of its firm."""
    if not (slow := {each.name for each in _slow_twins(recent, [firm])}):
        return False
    answers = {server: sum(parts.values()) for server, parts in recent.answers.items()}
    others = [seconds for server, seconds in answers.items() if server[0] != firm]
    rest = [seconds for server, seconds in answers.items() if server[0] == firm and _name(server) not in slow]
    return (
        bool(others and rest) and min(rest) < _SLOWER_THAN_TWINS * statistics.median(others) + _LEAST_EXCESS_S
    )


def _limit(recent: Recent, firm: str) -> tuple[Limit, str]:
    if firm in recent.silent_s:  # Its answers are slow for a while after a thaw, but that is not the cause.
        return "stalls", f"It was silent for {recent.silent_s[firm]:.1f} of the last {SPAN_S:g} s."
    mute = {server: share for server, share in recent.mute.items() if server.rpartition("/")[0] == firm}
    answers = recent.answers
    steady = [each for each in answers if each[0] == firm and mute.get(_name(each), 0) < _SHARE]
    others = [parts for (name, _), parts in answers.items() if name != firm]
    if steady and others:
        server = max(steady, key=lambda server: sum(answers[server].values()))
        own = answers[server]
        own_s, usual_s = sum(own.values()), statistics.median(sum(parts.values()) for parts in others)
        if own_s >= max(_SLOWER * usual_s, usual_s + _LEAST_EXCESS_S):
            limit = max(own, key=lambda limit: own[limit] - statistics.median(x[limit] for x in others))
            return limit, (
                f"The answers of {_name(server)} take {1000 * own_s:,.0f} ms, and the other firms' "
                f"{1000 * usual_s:,.0f} ms. Of that, {1000 * own[limit]:,.0f} ms is {_LIMITS[limit]}."
            )
    if mute and mute[name := max(mute, key=mute.__getitem__)] >= _SHARE:
        return "stalls", f"Nothing came from {name} for {mute[name]:.0%} of the time: it or its link stops."
    for server in steady:
        if 2 * recent.delays[server]["behind"] >= recent.delays[server]["samples"]:
            return "compute", f"{_name(server)} has more work than fits into its passes."
    if firm in recent.reading:
        return "compute", "Its servers are reading sessions' texts."
    return "stalls", "Some of its answers come late, or never."


def _fullest(recent: Recent, firms: Collection[str]) -> Pace | None:
    """Firms with equal room take turns at being the one that is full, so their turns add up."""
    shares: _Sums = defaultdict(float)
    for (firm, _), sums in sorted(recent.delays.items()):
        if firm in firms and sums["samples"] >= _FEWEST_SAMPLES:
            shares[firm] = max(shares[firm], sums["full"] / sums["samples"])
    if sum(shares.values()) < 0.5:
        return None
    firm = max(shares, key=shares.__getitem__)
    detail = f"Sessions waited for room at its servers {shares[firm]:.0%} of the time."
    return Pace(firm=firm, limit="space", detail=detail)


def _slow_twins(recent: Recent, firms: Collection[str]) -> Iterator[Slow]:
    """Their firms may hold nobody up much, since their other servers have most sessions."""
    answers = {server: sum(parts.values()) for server, parts in recent.answers.items()}
    numbers = defaultdict[str, list[int]](list)
    for firm, number in recent.delays:
        numbers[firm].append(number)
    for server in sorted(server for server in recent.delays if server[0] in firms):
        if not (twins := [(server[0], number) for number in numbers[server[0]] if number != server[1]]):
            continue
        name, theirs = _name(server), [answers[twin] for twin in twins if twin in answers]
        usual_s = statistics.median_low(theirs) if theirs else None  # The quickest may have little to do.
        if (share := recent.mute.get(name, 0)) >= _SHARE:
            yield Slow("server", name, f"Nothing came from {name} for {share:.0%} of the time.")
        elif usual_s is not None and answers.get(server, 0) >= _SLOWER_THAN_TWINS * usual_s + _LEAST_EXCESS_S:
            times = f"{1000 * answers[server]:,.0f} ms, and a twin's {1000 * usual_s:,.0f} ms"
            yield Slow("server", name, f"The answers of {name} take {times}.")


def _slow_links(recent: Recent, firms: Collection[str], slow_servers: Collection[str]) -> Iterator[Slow]:
    """A link is blamed only if both its servers are well. Each firm gets one line."""
    well = {
        server
        for server in recent.twin_faults
        if _name(server) not in slow_servers and recent.mute.get(_name(server), 0) < _SHARE / 2
    }
    links: defaultdict[str, dict[str, LinkFault]] = defaultdict(dict)
    for firm, number in sorted(well):
        for twin, fault in recent.twin_faults[firm, number].items():
            if firm in firms and (firm, twin) in well:
                links[firm][" and ".join(f"{firm}/{end}" for end in sorted((number, twin)))] = fault
    for firm, faults in links.items():
        (ends, fault), *others = faults.items()
        more = f", and {len(others)} more of that firm's cannot keep up" * bool(others)
        said = f"The link between {ends} {_FAULTS[fault]}{more}."
        yield Slow("twins", firm, f"{said} Copies are late, or their texts are read twice.")


def _silences(first: Status, view: View) -> dict[str, float]:
    """In seconds, for each server that this coordinator was listening for."""
    found = {name: seconds for name, seconds in _growth(first.spent.mute, view.status.spent.mute) if seconds}
    for server in view.servers:
        found.setdefault(f"{server.firm}/{server.server}", 0)
    return found


def _all_s(causes: _Sums, writing_s: float) -> float:
    """A coordinator's lateness is put to all its sessions, whether or not they were being written."""
    return writing_s + sum(seconds for cause, seconds in causes.items() if cause not in _WRITING)


def _growth(before: Mapping[str, float], after: Mapping[str, float]) -> Iterable[tuple[str, float]]:
    return [(name, max(total - before.get(name, 0), 0)) for name, total in after.items()]


def _share(part_s: float, whole_s: float) -> float:
    return part_s / whole_s if whole_s >= _LEAST_S else 0


def _name(server: tuple[str, int]) -> str:
    return "{}/{}".format(*server)
