"""Part of version 6: what keeps a deletion final, and a user's choices with her sessions."""

from enbanc.store.database import Migration

STEPS: Migration = ()
