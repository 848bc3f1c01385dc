"""Where the replicated store's nodes are now, if its members have changed since its address was written.

A client keeps that beside its certificate, so that it finds the store after its own restart.
"""

import hashlib
from collections.abc import Sequence
from pathlib import Path

import structlog

from enbanc.files import write_private
from enbanc.wire import address


def recall(configured: Sequence[str], identity: Path) -> list[str]:
    try:
        nodes = _file(configured, identity).read_text(encoding="utf-8").split()
        for node in nodes:
            address.split(node)
    except (OSError, ValueError):
        nodes = []
    return nodes or list(configured)


def remember(configured: Sequence[str], identity: Path, nodes: Sequence[str]) -> None:
    if set(nodes) != set(recall(configured, identity)):
        try:
            write_private(_file(configured, identity), "".join(f"{node}\n" for node in nodes).encode())
        except OSError as error:
            advice = "the store's members have changed: put them in its address before the next start"
            structlog.get_logger().warning(advice, nodes=",".join(nodes), reason=str(error))


def _file(configured: Sequence[str], identity: Path) -> Path:
    """One identity may be used for several stores."""
    return identity / f"store-nodes-{hashlib.sha256(','.join(sorted(configured)).encode()).hexdigest()[:12]}"
