"""The schema, as the migrations that both databases run in order. Version N is the first N of them.

To change the schema, write a module with `STEPS` and append it here. Never edit or reorder a released one.
Backups, restores and moves carry the new columns and tables by themselves: see `layout.py`.
"""

from collections.abc import Sequence

from enbanc.store.database import Migration
from enbanc.store.migrations import (
    batch_attempts,
    batches,
    checksums,
    choices,
    chunks,
    heartbeats,
    initial,
    installation,
    inventory,
    lasting_hides,
    live_firm,
    page_checksums,
    prefix_cache,
    queue,
    restoring,
    row_checksums,
    scopes,
    search,
    sign_in,
    standing_marks,
    stored_checksums,
    strokes,
    terms,
    timings,
    undeleting,
    usage,
    waiting_requests,
)

MIGRATIONS: Sequence[Migration] = (
    initial.STEPS,
    sign_in.STEPS,
    search.STEPS,
    terms.STEPS,
    prefix_cache.STEPS,
    (*installation.STEPS, *choices.STEPS, *strokes.STEPS),
    (
        *scopes.STEPS,
        *batches.STEPS,
        *usage.TABLES,
        *inventory.STEPS,
        *queue.STEPS,
        *usage.TRIGGERS,
        *chunks.STEPS,
        *timings.STEPS,
        *checksums.STEPS,
        *undeleting.STEPS,
        *waiting_requests.STEPS,
    ),
    (
        # A part that adds a table or changes a trigger goes after this one.
        *stored_checksums.STEPS,
        *restoring.STEPS,
        *batch_attempts.STEPS,
        *live_firm.STEPS,
        *row_checksums.STEPS,
    ),
    (*page_checksums.STEPS, *lasting_hides.STEPS, *standing_marks.STEPS, *heartbeats.STEPS),
    # The next one goes above this line.
)
