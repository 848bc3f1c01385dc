"""Part of version 6: what names an installation and keeps its directory consistent."""

from enbanc.store.database import Migration

STEPS: Migration = ()
