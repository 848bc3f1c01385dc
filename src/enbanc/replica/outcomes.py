"""Looks for blank sectors in `pg_xact`, PostgreSQL's record of which transactions committed.

It has no checksums, and a transaction whose two bits are zero counts as undone. A crash leaves such bits
too, but for at most one transaction on each connection, so a much longer run of them is damage.
"""

from pathlib import Path

_IN_BYTE, _IN_SECTOR, _IN_FILE, _ALL = 4, 2048, 1 << 20, 1 << 32
_TOO_MANY = 1024
"""Well above `max_connections`."""

SETTLED = """
    SELECT oldest_xid::text::bigint,
        coalesce(nullif(oldest_active_xid::text, '0'), split_part(next_xid, ':', 2))::bigint
    FROM pg_control_checkpoint()
"""
"""The transactions from the first up to the second had ended by the last checkpoint, which wrote them out."""


def blank(data: Path, first: int, end: int) -> str:
    """Which of those transactions have lost their outcomes, if any."""
    count, name, content = (end - first) % _ALL, "", b""
    for sector in range(first - first % _IN_SECTOR, first + count if count < _ALL // 2 else 0, _IN_SECTOR):
        start, stop = max(sector, first), min(sector + _IN_SECTOR, first + count)
        if name != (name := f"pg_xact/{sector % _ALL // _IN_FILE:04X}"):
            try:
                content = (data / name).read_bytes()
            except FileNotFoundError:
                content = b""  # a vacuum has removed it since
        at, length = start % _IN_FILE // _IN_BYTE, (stop - start) // _IN_BYTE
        if stop - start >= _TOO_MANY and content[at : at + length] == bytes(length):
            return f"{name} is blank for transactions {start % _ALL} to {(stop - 1) % _ALL}"
    return ""
