"""The rules that depend on what was broken, and when.

An episode names its `fault`, which was fully in force from `start` to `end`, in Unix time. It may add:

    away        the firms that had no server left
    announced   nothing else was wrong, and it lasted until every stream had to be paused
    down        single servers that could not answer
    no_quorum   the store had no majority of its disks
    survivable  service had to go on meanwhile, at every gateway but those in `gateways`
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from tests.independent.record import Entry, Record


def _begun_within(record: Record, episode: Entry) -> dict[str, int]:
    """The sessions that were both submitted and shown during an episode, with how many tokens were shown."""
    born = {session for session, at in record.births().items() if episode["start"] < at < episode["end"]}
    shown: dict[str, int] = defaultdict(int)
    for session, at, start, tokens in record.sightings() if born else ():
        if session in born and at < episode["end"]:
            shown[session] = max(shown[session], start + len(tokens))
    return shown


def _open_at_start(record: Record, episode: Entry) -> Iterator[Entry]:
    heavy = record.heavy()
    for stream in record.answered("stream"):
        spared = stream["gateway"] not in episode.get("gateways", ()) and stream["session"] not in heavy
        if spared and stream["events"] and stream["events"][0]["at"] < episode["start"] < stream["got"]:
            yield stream


def nothing_is_written_without_a_firm_or_a_second_disk(record: Record) -> Iterator[str]:
    for episode in record.episodes("away") + record.episodes("no_quorum"):
        for session, count in _begun_within(record, episode).items():
            if count or episode.get("no_quorum"):
                yield f"{session}: was both submitted and answered during {episode['fault']}"


def no_token_names_a_server_that_was_down(record: Record) -> Iterator[str]:
    provenance = {entry["session"]: entry["body"] for entry in record.answered("provenance")}
    for episode in record.episodes("down"):
        for session, count in _begun_within(record, episode).items():
            body = provenance.get(session, {"spans": []})
            used = {index for span in body["spans"] if span["start"] < count for index in span["workers"]}
            if named := {body["workers"][index][1] for index in used} & set(episode["down"]):
                yield f"{session}: names {sorted(named)} during {episode['fault']}"


def a_pause_names_the_absent_firms(record: Record) -> Iterator[str]:
    for episode in record.episodes("announced"):
        for stream in _open_at_start(record, episode):
            last = [event for event in stream["events"] if event["at"] < episode["end"]][-1]
            named = set(last["data"].get("waiting_for", ()))
            if stream["got"] > episode["end"] and not named >= set(episode["away"]):
                yield f"{stream['session']}: its last word in {episode['fault']} was {last['data']}"


def sessions_carry_on_through_a_survivable_fault(record: Record) -> Iterator[str]:
    """No stream is cut, each moves on before the fault is repaired, and new sessions are written."""
    for episode in record.episodes("survivable"):
        fault, half, end = episode["fault"], (episode["start"] + episode["end"]) / 2, episode["end"]
        for stream in _open_at_start(record, episode):
            if stream["got"] < end:
                if stream["events"][-1]["event"] != "done" and not stream.get("hung_up"):
                    yield f"{stream['session']}: its stream was cut during {fault}"
            elif not any(e["event"] == "commit" and half < e["at"] < end for e in stream["events"]):
                yield f"{stream['session']}: did not move in the second half of {fault}"
        if not any(_begun_within(record, episode).values()):
            yield f"no new session was written during {fault}"


def _waits(record: Record) -> Iterator[list[float]]:
    """For each ordinary session, when it was submitted and when each commit reached its first reader."""
    heavy = record.heavy()
    times, readers = {session: [at] for session, at in record.births().items() if session not in heavy}, {}
    for stream in record.kinds["stream"]:
        session = stream["session"]
        if session in times and readers.setdefault(session, stream["reader"]) == stream["reader"]:
            times[session] += [event["at"] for event in stream["events"] if event["event"] == "commit"]
    yield from times.values()


def describe(record: Record) -> Iterator[str]:
    """What each episode met. A quiet system, or one that nobody read back, would prove little."""
    waits, reads = list(_waits(record)), record.answered("read")
    pauses = [(a, b) for times in waits for a, b in itertools.pairwise(times[1:]) if b - a > 0.5]
    firsts = [(times[0], times[1]) for times in waits if times[1:]]
    for episode in sorted(record.kinds["episode"], key=lambda episode: episode["start"]):
        start, end = episode["start"], episode["end"]
        running = sum(times[0] < start < times[-1] for times in waits)
        pause, first = (
            max((b - a for a, b in gaps if a < end and b > start), default=0.5) for gaps in (pauses, firsts)
        )
        read = {entry["session"] for entry in reads if start < entry["sent"] and entry["got"] < end}
        alone = Record([*record.kinds["stream"], *record.kinds["start"], episode])
        stood = sum("did not move" in line for line in sessions_carry_on_through_a_survivable_fault(alone))
        yield (
            f"{episode['fault']}: {end - start:.0f} s, {running} sessions running, {stood} stood, "
            f"no pause over {pause:.1f} s, no first token over {first:.1f} s, {len(read)} read back"
        )
