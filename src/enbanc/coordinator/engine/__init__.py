"""Drafts, collects scores and decides tokens, for all the sessions of one roster.

It has no clock, socket or await: payloads and the time go in, payloads and decided tokens come out.
"""

from enbanc.coordinator.engine.core import Engine
from enbanc.coordinator.engine.warm import warm
from enbanc.coordinator.verify.events import Decided, Halted, Step

__all__ = ["Decided", "Engine", "Halted", "Step", "warm"]
