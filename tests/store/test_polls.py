"""A poll skips the replicated write only for an answer that has had one."""

from unittest.mock import AsyncMock

import pytest

from enbanc.store import Store, Unavailable


async def test_only_a_new_answer_waits_until_it_is_durable(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    poll = store.polled.registry.get
    await store.registry.put("a", b"first")
    assert (await poll("a"), await poll("b")) == (b"first", None)
    with monkeypatch.context() as patched:
        patched.setattr(store.database, "peek", store.database.read)
        patched.setattr(store.database, "read", AsyncMock(side_effect=Unavailable("no standby answers")))
        assert (await poll("a"), await poll("b")) == (b"first", None)
        await store.registry.put("a", b"second")
        with pytest.raises(Unavailable):
            await poll("a")
    assert await poll("a") == b"second"


async def test_a_deposed_primary_cannot_go_on_answering(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("enbanc.store.lanes._PROVEN_S", 0)
    await store.polled.precedents.ids()
    monkeypatch.setattr(store.database, "peek", store.database.read)
    monkeypatch.setattr(store.database, "read", AsyncMock(side_effect=Unavailable("no standby answers")))
    with pytest.raises(Unavailable):
        await store.polled.precedents.ids()
