"""Whether promoting a standby of somebody else's PostgreSQL could lose a commit."""

import re
from collections.abc import Sequence

_SENDERS = """SELECT application_name FROM pg_stat_replication
    WHERE application_name NOT IN ('pg_basebackup', 'barman_streaming_backup')"""


def _survey(subscribers: str) -> str:
    """The arguments of `risk`, and the standbys that hold no slot.

    Neither a logical subscriber nor an archiver can be promoted.
    """
    other = f"(pid IN ({subscribers}) OR application_name IN ('pg_receivewal', 'barman_receive_wal'))"
    return f"""SELECT current_setting('synchronous_standby_names'), ARRAY({_SENDERS} AND NOT {other}),
        ARRAY(SELECT slot_name::text FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT active),
        ARRAY({_SENDERS} AND {other}),
        ARRAY({_SENDERS} AND NOT {other}
              AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = pid AND NOT temporary))"""


SURVEY = _survey("SELECT pid FROM pg_stat_activity WHERE datid IS NOT NULL")
"""A logical subscriber connects to a database. By default any role may read these columns."""
SURVEY_BY_SLOTS = _survey(
    "SELECT active_pid FROM pg_replication_slots WHERE slot_type = 'logical' AND active"
)
"""For a role that may not read pg_stat_activity. A subscriber that holds no slot then counts as a standby."""

_COUNTED = re.compile(r"\s*(?:first|any)?\s*(\d+)\s*\((.*)\)\s*", re.DOTALL)
_NAME = re.compile(r'"((?:[^"]|"")*)"|([^\s,]+)')


def _parse(synchronous: str) -> tuple[int, set[str]]:
    """How many connections a commit waits for, and the names that they may have."""
    counted = _COUNTED.fullmatch(synchronous.lower())
    found = _NAME.findall(counted[2] if counted else synchronous.lower())
    names = {quoted.replace('""', '"') or bare for quoted, bare in found}
    return int(counted[1]) if counted else min(len(names), 1), names


def miscount(synchronous: str, senders: Sequence[str], slotless: Sequence[str]) -> str | None:
    """Why the connections that have just confirmed a commit may be fewer standbys.

    PostgreSQL counts one that has reconnected twice, while its old connection lingers. A slot prevents that.
    """
    awaited, names = _parse(synchronous)
    if awaited < 2:
        return None
    counted = [name.lower() for name in senders if not names.isdisjoint(("*", name.lower()))]
    if twice := sorted({name for name in slotless if counted.count(name.lower()) > 1}):
        return (
            f"PostgreSQL has several standbys called {', '.join(twice)}, which may be one that has "
            "reconnected: if this lasts, give each a replication slot or an application_name of its own"
        )
    return "a synchronous standby of PostgreSQL has gone" if len(counted) < awaited else None


def risk(
    promotes: str, synchronous: str, connected: Sequence[str], away: Sequence[str], others: Sequence[str]
) -> str | None:
    """What to change, unless every commit waits for each standby that may be promoted.

    `others` are no standbys, but one that the setting matches can acknowledge a commit in a standby's place.
    """
    awaited, names = _parse(synchronous)
    if promotes == "synchronous":
        safe = awaited > 0 or not connected
    else:
        listed = "*" in names or all(name.lower() in names for name in connected)
        count = len(connected) + len(away)
        count += count and sum(not names.isdisjoint(("*", name.lower())) for name in others)
        safe = listed and awaited >= max(count, len(names - {"*"}))
    if safe:
        return None
    standbys = ", ".join([*connected, *(f"the slot {slot}" for slot in away)]) or synchronous
    return (
        f"commits do not wait for every standby of PostgreSQL ({standbys}), so promoting one could lose "
        "them: name each as synchronous in synchronous_standby_names. If only a synchronous one is ever "
        "promoted, add promotes=synchronous to the address, and if none is, promotes=none"
    )
