"""The whole check on one machine: start a cluster, record its clients through faults, and judge the record.

python -m tests.independent.run --dir state/independent
"""

import argparse
import asyncio
import gc
import sys
from pathlib import Path

from enbanc.lab.conditions import load_conditions
from tests.independent.cell_faults import CellFaults
from tests.independent.cluster import Cluster, enter_private_network
from tests.independent.command import until
from tests.independent.faults import Faults
from tests.independent.judge import report, with_evidence
from tests.independent.record import Record
from tests.independent.users import Users, at_work
from tests.independent.watch import add_load


def parse(argv: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="a new folder for the cluster and the record")
    add_load(parser)
    parser.add_argument("--conditions", default="reference")
    parser.add_argument("--store", default="postgres")
    parser.add_argument("--coordinators", default="3")
    parser.add_argument("--gateways", default="2")
    parser.add_argument("--servers-per-firm", default="1")
    parser.add_argument("--store-nodes", help="3 or 5")
    parser.add_argument("--cut-twins", action="store_true", help="also cut servers apart; needs nftables")
    parser.add_argument("--cells", action="store_true", help="also hit cells; needs two or more")
    parser.add_argument("--faults", nargs="+", help="names from faults.py; by default all, shuffled")
    return parser.parse_args(argv)


def record(options: argparse.Namespace) -> Record:
    options.dir.mkdir(parents=True)
    folder, file = options.dir.resolve() / "cluster", options.dir / "record.jsonl"
    asyncio.run(_play(folder, file, options))
    return with_evidence(file, folder, options.dir, [])


async def _play(folder: Path, file: Path, options: argparse.Namespace) -> None:
    names = ("store", "coordinators", "gateways", "servers_per_firm", "store_nodes")
    flags = [f"--{name.replace('_', '-')}={value}" for name in names if (value := getattr(options, name))]
    cluster = Cluster(folder, load_conditions(options.conditions), flags)
    cluster.launch()
    try:
        await cluster.whole()
        async with at_work(cluster.manifest.urls, cluster.manifest.admin_key, file, options) as users:
            await _inject(cluster, users, options)
    finally:
        await cluster.close()


async def _inject(cluster: Cluster, users: Users, options: argparse.Namespace) -> None:
    faults, client = (CellFaults if options.cells else Faults)(cluster, users, options), users.client
    by_name = faults.by_name()
    await faults.recovered()
    await faults.keep_old_disks()
    for name in options.faults or faults.rng.sample(list(by_name), len(by_name)):
        await until("the load to return", lambda: len(client.following) >= options.sessions / 2)
        print(name, flush=True)
        with faults.episode(name, injected=True):
            await by_name[name]()
            await faults.recovered()


if __name__ == "__main__":
    chosen = parse(sys.argv[1:])
    if chosen.cut_twins:
        enter_private_network()
    gc.disable()  # as in watch.py
    sys.exit(report(record(chosen)))
