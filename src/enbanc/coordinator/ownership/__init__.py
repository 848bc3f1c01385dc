"""Who owns which session. A mistake here costs only time, since the store refuses a former owner's appends.

    engine's loop                 its own thread
    vitals ----> diagnosis -> note -> heartbeat -> store
    membership <-- claims <-- succession <-- the others' notes and leases

A coordinator judges its own health, and says so in its note. Of the others it judges only their silence.
"""

from enbanc.coordinator.ownership.membership import Membership

__all__ = ["Membership"]
