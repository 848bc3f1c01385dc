"""Writes the hosts file of a large test cluster, for `enbanc prepare`. See docs/local-cluster.md."""

import argparse

import msgspec

from enbanc.lab.topology import Hosts, deal, node_names, of_role

parser = argparse.ArgumentParser(description=__doc__)
for role in "store", "gateway", "coordinator", "worker":
    parser.add_argument(f"--{role}-hosts", nargs="+", required=True, metavar="ADDRESS")
for name, count in {"firms": 24, "servers": 30, "coordinators": 45, "gateways": 8}.items():
    parser.add_argument(f"--{name}", type=int, default=count, help=f"by default {count}")
given = parser.parse_args()

nodes = node_names(
    [given.servers] * given.firms, coordinators=given.coordinators, gateways=given.gateways, store="postgres"
)
hosts = [
    host
    for role in ("store", "gateway", "coordinator", "worker")
    for host in deal(of_role(role, nodes), getattr(given, f"{role}_hosts"))
]
print(msgspec.json.encode(Hosts(hosts)).decode())
