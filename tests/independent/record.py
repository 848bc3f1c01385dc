"""The record: one JSON object for each request, stream and episode of a fault."""

import json
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

Entry = dict[str, Any]
SETTINGS = (
    "prompt",
    "max_tokens",
    "seed",
    "temperature",
    "top_p",
    "k",
    "reconstruction",
    "stop",
    "ignore_eos",
    "frequency_penalty",
    "presence_penalty",
    "stop_at_clause_end",
)
CONSTRAINTS = "structured_outputs", "bad_words", "automaton"
_EPOCH = time.time() - time.monotonic()


def now() -> float:
    """Unix time that never steps."""
    return _EPOCH + time.monotonic()


def read_lines(file: Path) -> list[Entry]:
    with file.open(encoding="utf-8") as lines:
        return [json.loads(line) for line in lines]


def write_lines(file: Path, entries: Iterable[Entry]) -> None:
    with file.open("w", encoding="utf-8") as lines:
        lines.writelines(f"{json.dumps(entry)}\n" for entry in entries)


def reference_request(session: Entry) -> str:
    """What fixes its text. A masked session's is fixed by the prompt that the firms got."""
    prompt = (session["masking"] or session)["prompt"]
    names = *SETTINGS, "roster", *(name for name in CONSTRAINTS if session[name])
    return json.dumps({name: session[name] for name in names} | {"prompt": prompt})


class Record:
    """The entries by kind, with each session as it was last read."""

    def __init__(self, entries: list[Entry]) -> None:
        self.entries = entries
        self.kinds: dict[str, list[Entry]] = defaultdict(list)
        for entry in entries:
            self.kinds[entry["kind"]].append(entry)
        self.views = sorted(self.answered("start", "read", "cancel"), key=lambda entry: entry["sent"])
        self.last = {entry["body"]["id"]: entry["body"] for entry in self.views}
        self.listed = [summary for page in self.answered("list") for summary in page["body"]["data"]]
        self.deleted = {entry["session"]: entry["sent"] for entry in reversed(self.kinds["delete"])}

    def answered(self, *kinds: str) -> list[Entry]:
        return [entry for kind in kinds for entry in self.kinds[kind] if entry["status"] in (200, 201)]

    def events(self, name: str) -> Iterator[tuple[str, Entry]]:
        for stream in self.kinds["stream"]:
            yield from ((stream["session"], event) for event in stream["events"] if event["event"] == name)

    def sightings(self) -> Iterator[tuple[str, float, int, list[int]]]:
        """Every run of tokens that a client was shown: its session, when, its start and the tokens."""
        for session, event in self.events("commit"):
            yield session, event["at"], event["data"]["start"], event["data"]["tokens"]
        for view in self.views:
            yield view["body"]["id"], view["got"], 0, view["body"]["tokens"]

    def births(self) -> dict[str, float]:
        """When each native session was first asked for."""
        first_sent = {start["label"]: start["sent"] for start in reversed(self.kinds["start"])}
        return {start["body"]["id"]: first_sent[start["label"]] for start in self.answered("start")}

    def heavy(self) -> set[str]:
        """The heavy user's sessions, which may have to take turns."""
        return {start["body"]["id"] for start in self.answered("start") if start["heavy"]}

    def episodes(self, trait: str) -> list[Entry]:
        return [episode for episode in self.kinds["episode"] if episode.get(trait)]
