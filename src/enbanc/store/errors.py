"""What the store raises."""

from enbanc.errors import Explained


class StoreError(Explained):
    """The store cannot do what was asked, and asking again will not help. The message says why."""


class Unavailable(StoreError):
    """The store cannot be reached or cannot write just now. A write may or may not have happened."""


class SnapshotLost(Unavailable):
    """The moment that was being read is gone, as after a failover. Another can be taken."""


class Damaged(StoreError):
    """The store has lost something that the answer rests on. The message names it, and quotes no text."""


class RosterRetired(StoreError):
    """The roster is retired or was never added."""


class RosterChanged(StoreError):
    """Which roster is current is not what the caller took it to be."""


class KeyRevoked(StoreError):
    """The key that asked for the change is no longer valid."""


class TooManyKeys(StoreError):
    """The user has made as many keys as she may."""


class LoginSpent(StoreError):
    """This login at the user's provider, or a later one, has been given its key already."""


class UserRevoked(StoreError):
    """The operator has shut her out."""


class LastAdminKey(StoreError):
    """The revocation would leave no admin key."""


class NoSuchSession(StoreError):
    """The session was deleted, perhaps since the caller last read it, or never existed."""
