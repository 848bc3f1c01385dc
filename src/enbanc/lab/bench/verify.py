"""Compares what clients received with `enbanc reference`."""

import json
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec

from enbanc.lab.bench.client import Attempt
from enbanc.lab.cluster import ClusterError


def compare(directory: Path, records: Sequence[Attempt]) -> list[str]:
    """One line for each session that differs. An unfinished one is compared as far as it got."""
    records = sorted(records, key=lambda record: -len(record.tokens))  # the cores then end together
    with tempfile.NamedTemporaryFile("w", encoding="utf-8", suffix=".jsonl") as requests:
        for record in records:
            cut = {} if _is_whole(record) else {"max_tokens": len(record.tokens)}
            print(json.dumps(_as_sent(record) | cut), file=requests, flush=True)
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


def _as_sent(record: Attempt) -> dict[str, Any]:
    """The request with the text that the firms got."""
    if not (masking := record.masking):
        return record.body
    kept = {name: value for name, value in record.body.items() if name not in ("mask", "clause_start")}
    messages = msgspec.to_builtins(masking.messages)
    return kept | ({"messages": messages} if messages else {"prompt": masking.prompt})


def _revealed(record: Attempt, text: str) -> str:
    """The reference's text with the real words, worked out at once where a stream does it piece by piece."""
    if not (record.masking and record.masking.masks):
        return text
    masking, before = record.masking, record.masking.prompt
    head = text.removesuffix(tail := masking.unfinished(text))
    return masking.reveal(head, before) + masking.reveal_end(
        tail, before + head, cut_off=record.detail != "stop"
    )


def _is_whole(record: Attempt) -> bool:
    return record.outcome == "finished" and not record.stopped


def difference(record: Attempt, tokens: list[int], text: str) -> str | None:
    if record.tokens != tokens:
        pairs = enumerate(zip(record.tokens, tokens, strict=False))
        at = next((at for at, (got, due) in pairs if got != due), min(len(tokens), len(record.tokens)))
        return f"session {record.id}: token {at} differs from the reference"
    received, text = "".join(record.text), _revealed(record, text)
    if received != (text if _is_whole(record) else text[: len(received)]):
        return f"session {record.id}: the text differs from the reference"
    return None
