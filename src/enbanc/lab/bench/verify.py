"""Compares what clients received with `enbanc reference`."""

import json
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

from enbanc.lab.bench.client import Attempt
from enbanc.lab.cluster import ClusterError


def compare(directory: Path, records: Sequence[Attempt]) -> list[str]:
    """One line for each session that differs. An unfinished one is compared as far as it got."""
    records = sorted(records, key=lambda record: -len(record.tokens))  # the cores then end together
    with tempfile.NamedTemporaryFile("w", encoding="utf-8", suffix=".jsonl") as requests:
        for record in records:
            cut = {} if _is_whole(record) else {"max_tokens": len(record.tokens)}
            print(json.dumps(record.body | cut), file=requests, flush=True)
        command = ["reference", "--dir", str(directory), "--requests", requests.name]
        done = subprocess.run([sys.executable, "-m", "enbanc", *command], capture_output=True)
    if done.returncode:
        raise ClusterError(f"the reference failed: {done.stderr.decode(errors='replace')[-2000:]}")
    answers = map(json.loads, done.stdout.splitlines())
    found = (
        difference(record, answer["tokens"], answer["text"])
        for record, answer in zip(records, answers, strict=True)
    )
    return [line for line in found if line]


def _is_whole(record: Attempt) -> bool:
    return record.outcome == "finished" and not record.stopped


def difference(record: Attempt, tokens: list[int], text: str) -> str | None:
    if record.tokens != tokens:
        pairs = enumerate(zip(record.tokens, tokens, strict=False))
        at = next((at for at, (got, due) in pairs if got != due), min(len(tokens), len(record.tokens)))
        return f"session {record.id}: token {at} differs from the reference"
    received = "".join(record.text)
    if received != (text if _is_whole(record) else text[: len(received)]):
        return f"session {record.id}: the text differs from the reference"
    return None
