"""A snapshot as `enbanc worker status` prints it."""

from collections.abc import Iterator

from enbanc.wire.twins import LinkFault
from enbanc.worker.status.snapshot import Snapshot, Stopping
from enbanc.worker.status.timesheet import Activity

_ACTIVITIES: dict[Activity, str] = {
    "fixed": "the fixed time of passes",
    "reading": "reading prompts and copies",
    "scoring": "scoring",
    "link": "waiting for the link",
    "other": "messages, evaluations and upkeep",
    "idle": "idle",
}
_FAULTS: dict[LinkFault, str] = {"slow": "Its states are slow to reach", "cut": "It has no link to"}
_STOPPING: dict[Stopping, str] = {
    "unused": "It can be stopped: no coordinator is using it.",
    "covered": "It can be stopped: after SIGTERM it answers until your other servers have its sessions.",
    "room": "Stopping it would pause sessions: your other servers lack the room for them.",
    "cap": "Stopping it could pause sessions: your other servers disclose less, by max_entries or audits.",
    "alone": "Stopping it would pause everybody: no other server of yours is ready with the same model.",
    "unknown": "Whether it can be stopped is not known: a coordinator is silent.",
}


def name_of(firm: str, number: int | None) -> str:
    return f"A server of {firm}" if number is None else f"{firm}/{number}"


def describe(now: Snapshot) -> Iterator[str]:
    state = "is stopping" if now.leaving else "is serving" if now.coordinators else "is not in use"
    name = name_of(now.firm, now.server)
    yield f"{name} {state}. Coordinators: {now.coordinators}. Release: {now.release}."
    for twin, fault in now.twin_faults.items():
        yield f"{_FAULTS[fault]} {now.firm}/{twin}."
    yield f"\nIts time in the last {(whole_s := sum(now.recent_s.values())):.0f} s"
    for activity, words in _ACTIVITIES.items():
        yield f"  {now.recent_s[activity] / whole_s:4.0%}  {words}"
    if now.token_s:
        yield f"  A pass takes {1e3 * now.pass_s:,.1f} ms, and each token adds {1e3 * now.token_s:.3f} ms."
    elif now.recent_s["fixed"]:
        yield "  The first three are estimates, until passes differ more in size."
    yield "\nIts room"
    yield f"  Sessions: {now.homes:,} at home here, and copies of {now.sessions - now.homes:,}"
    for room in now.rooms:
        yield f"  Model {room.model}: {_filled(room.tokens, room.limit)}"
    yield f"  Prefix cache: {_filled(now.cache_tokens, now.cache_limit)}"
    yield f"\n{_STOPPING[now.stopping]}"


def _filled(tokens: int, limit: int | None) -> str:
    if limit is None:
        return f"{tokens:,} tokens, with no limit"
    return f"{tokens:,} of {limit:,} tokens, {max(limit - tokens, 0):,} left"
