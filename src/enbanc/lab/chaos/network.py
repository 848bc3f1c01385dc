"""Several machines on one Linux machine: a network namespace each, joined by a router that can drop.

All of it lives in private namespaces, so the real network is untouched and nothing outlasts the process.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Literal

from enbanc.lab.chaos.record import ChaosError

Direction = Literal["from", "to"]

_INSIDE = "ENBANC_CHAOS_NAMESPACE"
_TOOLS = {"ip": "iproute2", "unshare": "util-linux", "nsenter": "util-linux"}
_ROUTER = "10.0.0.1"
_CLIENTS = "10.0.0.2"


def isolate() -> None:
    """Run this program again, in a network and with mounts of its own. It needs no root."""
    if os.environ.get(_INSIDE) == str(os.getpid()):
        return
    os.environ["PATH"] += os.pathsep + "/usr/sbin"
    for tool, package in _TOOLS.items():
        if shutil.which(tool) is None:
            raise ChaosError(f"injecting faults needs Linux and its {tool} program: install {package}")
    unshare = [
        "unshare",
        "--net",
        "--mount",
        *(["--map-current-user", "--keep-caps"] if os.geteuid() else []),
    ]
    run(*unshare, "true")
    os.environ[_INSIDE] = str(os.getpid())
    os.execvp("unshare", [*unshare, sys.executable, *sys.orig_argv[1:]])


def run(*command: str | Path, script: str = "") -> None:
    done = subprocess.run(command, input=script, capture_output=True, text=True)
    if done.returncode:
        raise ChaosError(f"{' '.join(map(str, command))} failed: {done.stderr.strip()}")


class Namespace:
    """It lasts as long as its holder, which reads a pipe that only this process has open."""

    def __init__(self) -> None:
        self._holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE, process_group=0)
        self.pid = self._holder.pid
        while os.readlink(f"/proc/{self.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.001)
        self.enter = ["nsenter", f"--net=/proc/{self.pid}/ns/net", "--"]
        """Put this before a command to run it here."""

    def close(self) -> None:
        self._holder.communicate()


class Network:
    """The calling process is on it too, as the clients' machine."""

    def __init__(self) -> None:
        self._router = Namespace()
        self._machines: list[Namespace] = []
        run(*self._router.enter, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
        self._wire("clients", _CLIENTS, os.getpid(), [])

    def add(self) -> tuple[str, list[str]]:
        """A new machine's address, and what to put before a command to run it there."""
        self._machines.append(machine := Namespace())
        number = len(self._machines)
        address = f"10.1.{number // 250}.{number % 250 + 1}"
        self._wire(f"machine{number}", address, machine.pid, machine.enter)
        return address, machine.enter

    def cut(self, address: str, *directions: Direction) -> None:
        """Packets vanish at the router, so neither end hears of it."""
        self._rules("add", address, directions)

    def heal(self, address: str, *directions: Direction) -> None:
        self._rules("del", address, directions)

    @contextlib.contextmanager
    def parted(self, address: str, others: Sequence[str]) -> Iterator[None]:
        """Cuts one machine from some others only, both ways."""
        pairs = [pair for other in others for pair in ((address, other), (other, address))]
        rules = [f"from {source} to {target} blackhole" for source, target in pairs]
        _ip(self._router.enter, *(f"rule add {rule}" for rule in rules))
        yield
        _ip(self._router.enter, *(f"rule del {rule}" for rule in rules))

    @contextlib.contextmanager
    def losing(self, address: str, percent: int) -> Iterator[None]:
        """Drops a random share of the packets that a machine sends."""
        if shutil.which("nft") is None:
            raise ChaosError("losing packets needs the nft program: install nftables, or choose other faults")
        rule = f"ip saddr {address} numgen random mod 100 < {percent} drop"
        table = f"table ip loss {{ chain router {{ type filter hook forward priority 0; {rule}; }}; }}"
        run(*self._router.enter, "nft", table)
        yield
        run(*self._router.enter, "nft", "delete table ip loss")

    def close(self) -> None:
        for namespace in (*self._machines, self._router):
            namespace.close()

    def _rules(self, verb: str, address: str, directions: tuple[Direction, ...]) -> None:
        _ip(self._router.enter, *(f"rule {verb} {way} {address} blackhole" for way in directions))

    def _wire(self, port: str, address: str, pid: int, enter: list[str]) -> None:
        _ip(
            self._router.enter,
            f"link add {port} type veth peer name eth0 netns {pid}",
            f"address add {_ROUTER} peer {address} dev {port}",
            f"link set {port} up",
        )
        # With reverse-path filtering, a cut in one direction would silence both.
        unfilter = (
            f"echo 0 | tee /proc/sys/net/ipv4/conf/all/rp_filter /proc/sys/net/ipv4/conf/{port}/rp_filter"
        )
        run(*self._router.enter, "sh", "-c", unfilter)
        _ip(
            enter,
            "link set lo up",
            f"address add {address} peer {_ROUTER} dev eth0",
            "link set eth0 up",
            f"route add default via {_ROUTER}",
        )


def _ip(enter: list[str], *commands: str) -> None:
    run(*enter, "ip", "-batch", "-", script="\n".join(commands) + "\n")
