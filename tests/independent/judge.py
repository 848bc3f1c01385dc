"""Check a record against every promise. The format of the episodes is in episodes.py.

python -m tests.independent.judge record.jsonl --dir D --episodes faults.jsonl --logs FOLDER
"""

import argparse
import asyncio
import gc
import json
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from tests.independent.bodies import CLIENTS, THINGS
from tests.independent.checker import RULES, check
from tests.independent.command import enbanc
from tests.independent.episodes import describe
from tests.independent.forgeries import missed
from tests.independent.record import Entry, Record, read_lines, reference_request, write_lines


async def _references(folder: Path, seen: Record) -> list[Entry]:
    """A request whose sessions were all cancelled is replayed only as far as the longest of them got."""
    needed: dict[str, int] = defaultdict(lambda: 1)
    for session in seen.last.values():
        count = len(session["tokens"]) if session["finish_reason"] == "cancelled" else session["max_tokens"]
        request = reference_request(session)
        needed[request] = max(needed[request], count)
    requests = sorted(needed, key=needed.__getitem__, reverse=True)
    with tempfile.NamedTemporaryFile("w") as file:
        write_lines(Path(file.name), (json.loads(r) | {"max_tokens": needed[r]} for r in requests))
        answers = (await enbanc("reference", "--dir", folder, "--requests", file.name)).stdout
    pairs = zip(requests, map(json.loads, answers.split("\n")[:-1]), strict=True)
    return [{"kind": "reference", "request": request, "body": body} for request, body in pairs]


def _leaks(logs: Path, seen: Record) -> list[Entry]:
    secrets = {
        *THINGS,
        *CLIENTS,
        *(user["body"]["key"] for user in seen.answered("user") + seen.kinds["admin"]),
    }
    texts = {str(log): log.read_text(errors="replace") for log in logs.rglob("*.log")}
    if not texts:
        raise FileNotFoundError(f"no *.log under {logs}")
    return [{"kind": "leak", "log": log} for log, text in texts.items() if any(s in text for s in secrets)]


def with_evidence(file: Path, folder: Path, logs: Path, episodes: list[Entry]) -> Record:
    """The record, with what the reference and the logs add. The reference's answers are kept beside it."""
    seen, kept = Record(read_lines(file)), file.with_suffix(".reference")
    if not kept.exists() or kept.stat().st_mtime < file.stat().st_mtime:
        write_lines(kept, asyncio.run(_references(folder, seen)))
    faults = [episode | {"kind": "episode"} for episode in episodes]
    return Record(seen.entries + faults + read_lines(kept) + _leaks(logs, seen))


def _coverage(seen: Record) -> Iterator[str]:
    queued = {s["session"] for s in seen.kinds["stream"] if any(w["event"] == "queued" for w in s["waits"])}
    long = [last["prompt_tokens"] for last in seen.last.values() if last["prompt"].startswith("Contract")]
    lines = sum(len(entry["body"]) for entry in seen.answered("results"))
    yield f"{len(queued)} queued, {lines} lines of batches"
    yield f"{len(long)} on contracts of up to {max(long, default=0)} tokens"
    for status in seen.answered("status"):
        releases = Counter(
            server["release"] for firm in status["body"]["firms"] for server in firm["servers"]
        )
        yield f"servers by release: {dict(releases)}"


def report(seen: Record) -> int:
    """Print the verdict, and give the exit status."""
    tokens = sum(len(session["tokens"]) for session in seen.last.values())
    print(*describe(seen), f"{len(seen.last)} sessions, {tokens} tokens", sep="\n")
    for name in ("masking", "automaton", "cached_tokens", "frequency_penalty", "presence_penalty"):
        print(f"{sum(bool(session[name]) for session in seen.last.values())} with {name}")
    print(f"{len(seen.heavy())} of the heavy user, {len({s['roster'] for s in seen.last.values()})} rosters")
    print(*_coverage(seen), sep="\n")
    breaches = check(seen)
    for rule in RULES:
        found = breaches.get(rule.__name__, [])
        print(f"{rule.__name__}: {f'{len(found)} breaches' if found else 'held'}", *found[:9], sep="\n    ")
    return 1 if breaches else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--dir", type=Path, required=True, help="a copy of the cluster's directory")
    parser.add_argument("--episodes", type=Path, required=True, help="the faults, one JSON object a line")
    parser.add_argument("--logs", type=Path, required=True, help="a folder with every machine's *.log")
    parser.add_argument("--forge", action="store_true", help="also doctor the record once for each rule")
    options = parser.parse_args()
    gc.disable()
    seen = with_evidence(options.record, options.dir, options.logs, read_lines(options.episodes))
    status = report(seen)
    if options.forge:
        sys.stdout.flush()
        blind = missed(seen)
        print(f"{len(RULES) - len(blind)} of {len(RULES)} forgeries caught", *blind, sep="\n    ")
        return status or bool(blind)
    return status


if __name__ == "__main__":
    sys.exit(main())
