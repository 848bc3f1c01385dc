"""Certificates that are about to expire. A gateway notes its own in the store, for the others to report."""

from collections.abc import Iterable, Iterator, Mapping

import msgspec

from enbanc.domain.health import Concern
from enbanc.store import Store

_DOCUMENT = "expiring"
_DAY_S = 86_400
_WARNING_S = 14 * _DAY_S
_NOTED_S = 600
"""A note lapses after this, so a gateway that was removed leaves none behind."""

_Notes = dict[str, tuple[float, float]]
"""By name, when a certificate expires, and when that was noted."""


def warnings(expiries: Iterable[tuple[str, float | None]], now: float) -> Iterator[Concern]:
    for name, expires_at in expiries:
        if expires_at and expires_at - now < _WARNING_S:
            days = max(0, expires_at - now) / _DAY_S
            yield Concern("certificate", name, f"The certificate of {name} expires in {days:.1f} days.")


async def of_gateways(store: Store, own: Mapping[str, float], now: float) -> dict[str, float]:
    """When ours expire, and those of other gateways that are near it. Notes ours if they are near it too."""
    stored = await store.polled.registry.get(_DOCUMENT)
    before = msgspec.json.decode(stored or b"{}", type=_Notes)
    notes = {name: note for name, note in before.items() if now - note[1] < _NOTED_S}
    for name, expires_at in own.items():
        if expires_at - now >= _WARNING_S:
            notes.pop(name, None)
        elif now - notes.get(name, (0, 0))[1] > _NOTED_S / 2:
            notes[name] = expires_at, now
    if notes != before:
        await store.registry.replace(_DOCUMENT, stored, msgspec.json.encode(notes))
    return {name: expires_at for name, (expires_at, _) in notes.items()} | dict(own)
