"""Record a cluster's clients through faults, and check the record. The defaults are the full size.

python -m tests.independent.run --dir state/independent
"""

import argparse
import asyncio
import json
import os
import random
import sys
import time
from pathlib import Path

from tests.independent.checker import RULES, Record, check, reference_request
from tests.independent.cluster import Cluster, enbanc, until
from tests.independent.faults import Faults
from tests.independent.recorder import THINGS, Entry, Recorder, make_requests


def parse(argv: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="a new folder for the cluster and the record")
    parser.add_argument("--sessions", type=int, default=400, help="how many run at once")
    parser.add_argument("--tokens", type=int, default=300, help="the median length of prompts and outputs")
    parser.add_argument("--conditions", default="reference")
    parser.add_argument("--store", default="postgres")
    parser.add_argument("--coordinators", default="3")
    parser.add_argument("--gateways", default="2")
    parser.add_argument("--servers-per-firm", default="1")
    parser.add_argument("--faults", nargs="+", help="names from faults.py; by default all, shuffled")
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args(argv)


async def record(options: argparse.Namespace) -> list[Entry]:
    options.dir.mkdir(parents=True)
    names = ("conditions", "store", "coordinators", "gateways", "servers_per_firm")
    flags = [f"--{name.replace('_', '-')}={getattr(options, name)}" for name in names]
    cluster = Cluster(options.dir.resolve() / "cluster", flags)
    cluster.launch()
    try:
        await cluster.whole()
        clients = Recorder(cluster.info["urls"], cluster.info["admin_key"], random.Random(options.seed))
        try:
            await _play(cluster, clients, options)
        finally:
            for task in clients.tasks:
                task.cancel()
            await clients.http.close()
            (options.dir / "record.jsonl").write_text("".join(f"{json.dumps(e)}\n" for e in clients.record))
    finally:
        await cluster.stop()
    findings = await _references(cluster, Record(clients.record)) + _leaks(cluster, clients)
    with (options.dir / "record.jsonl").open("a") as file:
        file.writelines(f"{json.dumps(entry)}\n" for entry in findings)
    return clients.record + findings


async def _play(cluster: Cluster, clients: Recorder, options: argparse.Namespace) -> None:
    rng = random.Random(options.seed)
    bodies = make_requests(rng, options.sessions, options.tokens)
    keys = [(await clients.add_user(f"Lawyer {n}"))["key"] for n in range(max(8, options.sessions // 4))]
    for lane in range(options.sessions):
        clients.spawn(clients.lawyer(keys[lane % len(keys)], bodies))
    clients.spawn(clients.onlooker())
    clients.spawn(clients.operator())
    faults = Faults(cluster, clients, rng, keys[0])
    by_name = faults.by_name()
    await faults.recovered()
    await faults.keep_old_disks()
    for name in options.faults or rng.sample(list(by_name), len(by_name)):
        await until("the load to return", lambda: len(clients.following) >= options.sessions / 2)
        entry = clients.note("fault", name=name, running=len(clients.following))
        await by_name[name]()
        await faults.recovered()
        entry["got"] = time.monotonic()
        print(
            f"{name}: {entry['running']} streaming, whole after {entry['got'] - entry['sent']:.1f} s",
            flush=True,
        )
    clients.closing = True
    await until("the last sessions to end", lambda: all(task.done() for task in clients.tasks))
    await asyncio.gather(*clients.tasks)
    await asyncio.gather(*map(clients.read_back, keys))
    await clients.insist("rosters", "GET /v1/admin/rosters", clients.admin_key)


async def _references(cluster: Cluster, seen: Record) -> list[Entry]:
    requests = sorted({reference_request(session) for session in seen.last.values()})
    shares = min(len(os.sched_getaffinity(0)), 1 + len(requests) // 30)

    async def run(share: int) -> list[Entry]:
        mine, file = requests[share::shares], cluster.folder.with_name(f"requests-{share}.jsonl")
        file.write_text("\n".join(mine))
        lines = (await enbanc("reference", "--dir", cluster.folder, "--requests", file)).stdout.split("\n")[
            :-1
        ]
        pairs = zip(mine, map(json.loads, lines), strict=True)
        return [{"kind": "reference", "request": request, "body": body} for request, body in pairs]

    return [entry for entries in await asyncio.gather(*map(run, range(shares))) for entry in entries]


def _leaks(cluster: Cluster, clients: Recorder) -> list[Entry]:
    secrets = {clients.admin_key, *clients.owners.values(), *THINGS}
    logs = [cluster.folder.with_suffix(".log"), *cluster.folder.rglob("*.log")]
    texts = {str(log): log.read_text(errors="replace") for log in logs}
    return [{"kind": "leak", "log": log} for log, text in texts.items() if any(s in text for s in secrets)]


def main() -> int:
    entries = asyncio.run(record(parse(sys.argv[1:])))
    seen, breaches = Record(entries), check(entries)
    tokens = sum(len(session["tokens"]) for session in seen.last.values())
    print(f"{len(seen.kinds['fault'])} faults, {len(seen.last)} sessions, {tokens} tokens")
    for rule in RULES:
        found = breaches.get(rule.__name__, [])
        print(f"{rule.__name__}: {f'{len(found)} breaches' if found else 'held'}", *found[:5], sep="\n    ")
    return 1 if breaches else 0


if __name__ == "__main__":
    sys.exit(main())
