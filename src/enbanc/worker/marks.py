"""How a server is known again after a restart, though it has no name and may have no disk.

Its marks are digests, so a coordinator can tell that two are the same and nothing else.
See journal/servers-come-and-go.md.
"""

import hashlib
import os
import socket
from pathlib import Path

from enbanc.config import WorkerConfig

_MACHINE, _BOOT = Path("/etc/machine-id"), Path("/proc/sys/kernel/random/boot_id")
_DEVICES = "_VISIBLE_DEVICES"
"""As in CUDA_VISIBLE_DEVICES. Servers on different accelerators of one machine are different servers."""


def marks_of(config: WorkerConfig) -> tuple[str, ...]:
    """The first tells one host's servers apart. The host outlasts a reboot, and the kernel a container."""
    devices = sorted(each for each in os.environ.items() if each[0].endswith(_DEVICES))
    host = socket.gethostname(), _read(_MACHINE)
    places = [(host, config.toml()), host, *filter(None, [_read(_BOOT)])]
    return tuple(
        hashlib.blake2s(repr((config.firm, devices, place)).encode(), digest_size=8).hexdigest()
        for place in places
    )


def _read(file: Path) -> bytes:
    try:
        return file.read_bytes()
    except OSError:  # Not every system has it.
        return b""
