"""Whether promoting a standby of somebody else's PostgreSQL could lose a commit."""

import re
from collections.abc import Sequence

SURVEY = """SELECT current_setting('synchronous_standby_names'),
    ARRAY(SELECT application_name FROM pg_stat_replication
          WHERE application_name NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_receive_wal',
                                         'barman_streaming_backup')
          AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = pid AND slot_type = 'logical')),
    ARRAY(SELECT slot_name::text FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT active)"""
"""The arguments of `risk`. Any role may read these columns. Backups and subscribers cannot be promoted."""

_COUNTED = re.compile(r"\s*(?:first|any)?\s*(\d+)\s*\((.*)\)\s*", re.DOTALL)
_NAME = re.compile(r'"((?:[^"]|"")*)"|([^\s,]+)')


def risk(promotes: str, synchronous: str, connected: Sequence[str], away: Sequence[str]) -> str | None:
    """What to change, unless every commit waits for each standby that may be promoted."""
    counted = _COUNTED.fullmatch(synchronous.lower())
    found = _NAME.findall(counted[2] if counted else synchronous.lower())
    names = {quoted.replace('""', '"') or bare for quoted, bare in found}
    awaited = int(counted[1]) if counted else min(len(names), 1)
    if promotes == "synchronous":
        safe = awaited > 0 or not connected
    else:
        listed = "*" in names or all(name.lower() in names for name in connected)
        safe = listed and awaited >= max(len(connected) + len(away), len(names - {"*"}))
    if safe:
        return None
    standbys = ", ".join([*connected, *(f"the slot {slot}" for slot in away)]) or synchronous
    return (
        f"commits do not wait for every standby of PostgreSQL ({standbys}), so promoting one could lose "
        "them: make them synchronous in synchronous_standby_names. If only a synchronous one is ever "
        "promoted, add promotes=synchronous to the address, and if none is, promotes=none"
    )
