"""Plays `peak` through the shipped client, while somebody else takes a site away.

python -m tests.sites.lawyers play DIR RECORDS [SECONDS [SEED [LANES]]]
python -m tests.sites.lawyers compare DIR RECORDS
"""

import asyncio
import json
import random
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import msgspec

from enbanc.client import Client, Commit, Done
from enbanc.domain.tokenizer import Tokenizer
from enbanc.lab.bench import builtin, load, verify
from enbanc.lab.bench.client import USED, Attempt
from enbanc.lab.bench.workloads import Precedents, Workload
from enbanc.lab.home import Home
from enbanc.lab.manifest import read_manifest
from enbanc.models.standins import held_out_documents

_PROCESSES = 8
_AUDIT_S = 0.25


class Lawyers:
    """Each draft has a new client, which knows nothing of a dead gateway. Lanes start at different ones.

    Any refusal, failed session or lost word raises.
    """

    def __init__(self, urls: Sequence[str], keys: Mapping[str, str], **options: float) -> None:
        self.records: list[Attempt] = []
        self.audits = 0
        self._urls, self._keys, self._options = urls, keys, options

    def play(self, workload: Workload, lanes: Sequence[int], over: Callable[[], bool]) -> None:
        """Drafts that are open when it is over are cancelled at their next commit. Then all are read back."""
        with ThreadPoolExecutor(len(lanes) + len(self._urls)) as pool:
            tasks = [pool.submit(self._lane, workload, lane, over) for lane in lanes]
            tasks += [pool.submit(self._audit, gateway, over) for gateway in range(len(self._urls))]
            for task in tasks:
                task.result()
            list(pool.map(lambda record: self._read_back(record, record.lane), self.records))

    def _client(self, user: str, first: int) -> Client:
        first %= len(self._urls)
        return Client([*self._urls[first:], *self._urls[:first]], self._keys[user], **self._options)

    def _lane(self, workload: Workload, lane: int, over: Callable[[], bool]) -> None:
        began = time.time()
        for request in workload.requests(lane):
            time.sleep(max(began + request.at_s - time.time(), 0))
            if over():
                return
            self._draft(Attempt.of(request, lane, time.time()), over)

    def _draft(self, record: Attempt, over: Callable[[], bool]) -> None:
        client = self._client(record.user, record.lane)
        session = client.start(**record.body)
        record.id, record.body = session.id, {name: getattr(session, name) for name in USED} | record.body
        self.records.append(record)
        for event in client.stream(session.id):
            if isinstance(event, Commit):
                record.receive(list(event.tokens), time.time(), (0, 0))
                record.text.append(event.text)
                if over():
                    client.cancel(session.id)
                    break
            elif isinstance(event, Done):
                assert (event.finish_reason, event.count) == ("length", len(record.tokens)), event
                record.text.append(event.text)
                record.outcome = "finished"
        record.ended = time.time()

    def _audit(self, gateway: int, over: Callable[[], bool]) -> None:
        """A lost word would be written again, the same. Only a reading that comes before that can miss it."""
        while not over():
            if running := [record for record in self.records if record.ended is None]:
                self._read_back(random.choice(running), gateway)
                self.audits += 1
            time.sleep(_AUDIT_S)

    def _read_back(self, record: Attempt, gateway: int) -> None:
        told = record.tokens.copy()
        saved = self._client(record.user, gateway).get(record.id).tokens
        assert saved[: len(told)] == told, f"{record.id} has {len(saved)} tokens after {len(told)}"


def _share(urls: list[str], keys: dict[str, str], workload: Workload, index: int, until: float) -> Lawyers:
    lawyers = Lawyers(urls, keys)
    lawyers.play(workload, range(index, workload.lanes, _PROCESSES), lambda: time.time() > until)
    return lawyers


def play(
    directory: Path, path: Path, seconds: int = 70, seed: int = 1, lanes: int | None = None
) -> dict[str, object]:
    manifest, tokenizer = read_manifest(directory), Home(directory).tokenizer.read_bytes()
    precedents = Precedents(held_out_documents(), Tokenizer.from_bytes(tokenizer))
    workload = builtin.generate("peak", seed, precedents, lanes)
    keys = asyncio.run(load.enrol(manifest.url, manifest.admin_key, workload.users))
    began = time.time()
    print(f"The load began at {began:.1f}", file=sys.stderr)
    with ProcessPoolExecutor(_PROCESSES, initializer=load.prepare) as pool:
        given = manifest.urls, keys, workload
        tasks = [pool.submit(_share, *given, index, began + seconds) for index in range(_PROCESSES)]
        shares = [task.result() for task in tasks]
    records = [record for share in shares for record in share.records]
    path.write_bytes(msgspec.json.Encoder().encode_lines(records))
    return {
        "sessions": len(records),
        "read while open": sum(share.audits for share in shares),
        "longest pause": max(record.longest_pause for record in records),
        "longest wait for a first token": max(record.first_token_s for record in records),
    }


def compare(directory: Path, path: Path) -> dict[str, object]:
    records = msgspec.json.Decoder(Attempt).decode_lines(path.read_bytes())
    return {"sessions": len(records), "wrong": verify.compare(directory, records)}


if __name__ == "__main__":
    command = {"play": play, "compare": compare}[sys.argv[1]]
    print(json.dumps(command(*map(Path, sys.argv[2:4]), *map(int, sys.argv[4:]))))
