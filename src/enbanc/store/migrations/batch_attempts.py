"""Part of version 8: the id of a line's session may end in an attempt: see `tables/batch_ids.py`."""

from enbanc.store.database import DropTrigger, Migration
from enbanc.store.migrations.batches import erasing_lines

STEPS: Migration = (DropTrigger("erase_line"), erasing_lines("IN (40, 52)"))
