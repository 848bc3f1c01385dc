"""Commits wait for a reading of the disputes, so that must not wait for a slow store's other reads."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest

from enbanc.coordinator.firms.vetting import Vetting
from enbanc.store import open_store
from enbanc.store.tables.standing import ServerId, Standings
from tests.replica.trio import Trio

pytestmark = pytest.mark.heavy


async def test_disputes_are_read_while_other_reads_fill_a_slow_store(replicated: Trio) -> None:
    links, server = Mock(servers={}, tenures={}), ServerId("a", 0)
    async with await open_store(replicated.address) as store, contextlib.AsyncExitStack() as stack:
        await Standings(store).dispute(server, "it disagreed", 7)
        stack.push_async_callback(replicated.drop_tables)
        while not store.database._readers.locked():
            await stack.enter_async_context(store.database._readers)
        async with asyncio.timeout(60):
            await Vetting(store, links).review()
    links.suspend.assert_called_once_with({server: "it disagreed"})
