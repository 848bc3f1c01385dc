"""How a firm's link grows without a new version of the protocol.

A server names its capabilities in `Hello`, and the coordinator answers with those that it has too. Only then
may either end send a message that belongs to one, since an unknown message closes the link. Unknown fields
and unknown capabilities are ignored. A firm may turn any capability off, so each path without one is in use.
"""

import enum
from collections.abc import Iterable
from importlib import metadata

RELEASE = metadata.version("enbanc")


class Capability(enum.StrEnum):
    DISCOVERY = "discovery"
    """Coordinators name each other, so the server needs the address of only one."""
    LEAVE = "leave"
    """A coordinator says when a server that is stopping may go."""
    PARTS = "parts"
    """Long texts travel in parts, and not at all if the server has them."""
    HEARINGS = "hearings"
    """The server helps to find which of two twins in dispute is the faulty one."""
    TWINS = "twins"
    """A firm's servers hand each other their state, and say when one of them is frozen."""


def known(names: Iterable[str]) -> frozenset[Capability]:
    return frozenset(map(Capability, set(Capability).intersection(names)))


def all_but(names: Iterable[str]) -> frozenset[Capability]:
    return frozenset(Capability) - known(names)
