"""Part of version 8: what a repair and a restore need to tell one history from another.

A scope's entry gets the digest of its choices. Its revision alone cannot show that a copy has the latest,
since a conversion or a restore gives the same revision to other choices. A line's result changes too, and its
entry keeps its digest in the same column.
"""

from enbanc.store.database import Migration, Trigger

_NOTE = """INSERT INTO inventory (kind, id, number, count, choices_sum)
           SELECT 'scopes', NEW.user_id || ' ' || NEW.scope, NEW.revision, NEW.names, sha256(NEW.choices)"""
_IF_LISTED = (
    "ON CONFLICT (id, kind) DO UPDATE SET choices_sum = excluded.choices_sum "
    "WHERE inventory.id || '' = excluded.id"
)
_BODY = f"{_NOTE} WHERE TRUE {_IF_LISTED};"
_NOTE_RESULT = """INSERT INTO inventory (kind, id, choices_sum)
                  SELECT 'batch_results', NEW.id, sha256(NEW.content)"""
_RESULT_BODY = f"{_NOTE_RESULT} WHERE TRUE {_IF_LISTED};"

STEPS: Migration = (
    "ALTER TABLE inventory ADD COLUMN choices_sum {blob}",
    f"{_NOTE} FROM scopes AS NEW WHERE NEW.checksum = {{checksum}}(NEW.choices) {_IF_LISTED}",
    Trigger("digest_scopes", "INSERT ON scopes", "TRUE", _BODY),
    Trigger("redigest_scopes", "UPDATE OF choices ON scopes", "TRUE", _BODY),
    f"{_NOTE_RESULT} FROM batch_results AS NEW WHERE TRUE {_IF_LISTED}",
    Trigger("digest_results", "INSERT ON batch_results", "TRUE", _RESULT_BODY),
    Trigger("redigest_results", "UPDATE OF content ON batch_results", "TRUE", _RESULT_BODY),
    # A restore has opened it again, though it had completed. Its started lines must finish.
    "ALTER TABLE batches ADD COLUMN had_completed BOOLEAN NOT NULL DEFAULT FALSE",
)
