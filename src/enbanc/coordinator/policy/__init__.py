"""What to draft, for whom, and when to send. Nothing here can change a token; see docs/scheduling.md."""

from enbanc.coordinator.policy.base import Policy
from enbanc.coordinator.policy.lockstep import Lockstep
from enbanc.coordinator.policy.planner import Planner

POLICIES: dict[str, type[Policy]] = {"planner": Planner, "lockstep": Lockstep}

__all__ = ["POLICIES", "Policy"]
