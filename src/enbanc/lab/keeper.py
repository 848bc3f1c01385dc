"""Seeds a cluster's store, then mirrors its rosters into the directory for `enbanc reference`."""

import asyncio
import threading
from concurrent.futures import Future
from typing import Self

from msgspec.structs import replace

from enbanc.domain.roster import Roster
from enbanc.domain.tokenizer import Tokenizer
from enbanc.lab.cluster import ClusterError
from enbanc.lab.conditions import firm_name
from enbanc.lab.home import Home
from enbanc.store import RosterRetired, Store, Unavailable, open_store
from enbanc.store.address import shown
from enbanc.store.backup.stamps import table_names
from enbanc.store.database import closing
from enbanc.store.opening import connect
from enbanc.store.tables.accounts import key_id

_POLL_S = 0.25


def check_database(home: Home, address: str) -> None:
    """Raises unless it answers, and holds this directory's data, or none for a new directory."""

    async def keys() -> set[str]:
        """A database that is refused must not have been migrated."""
        async with closing(connect(address)) as database:
            if "keys" not in await table_names(database):
                return set()
            return {key for (key,) in await database.read("SELECT id FROM keys")}

    identity, held = home.identity(), asyncio.run(keys())
    if key_id(identity.admin_key) in held:
        return
    if held:
        raise ClusterError(f"{shown(address)} holds another installation; give {home.root} its own database")
    if identity.roster:
        raise ClusterError(f"{shown(address)} lacks the data of {home.root}; use `enbanc store move` first")


def _reweighed(current: Roster, asked: Roster) -> Roster:
    weights = {member.firm: member.weight for member in asked.members}
    members = (replace(member, weight=weights.get(member.firm, member.weight)) for member in current.members)
    return replace(current, members=tuple(members))


class Keeper:
    """Runs in its own thread, since a store that is away must not delay the restart of a node."""

    def __init__(self, home: Home, address: str, roster: Roster) -> None:
        self.seeded: Future[None] = Future()
        self._home = home
        self._roster = roster
        self._stop: Future[None] = Future()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._until_stopped(address)), daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set_result(None)
        self._thread.join(timeout=5)

    async def _until_stopped(self, address: str) -> None:
        keeping = asyncio.create_task(self._keep(address))
        await asyncio.wrap_future(self._stop)
        keeping.cancel()
        await asyncio.wait([keeping])

    async def _keep(self, address: str) -> None:
        while True:
            try:
                async with await open_store(address) as store:
                    if not self.seeded.done():
                        await self._seed(store)
                        self.seeded.set_result(None)
                    await self._mirror(store)
            except Exception as error:
                if not (self.seeded.done() or isinstance(error, Unavailable)):
                    self.seeded.set_exception(error)
                    return
            await asyncio.sleep(_POLL_S)

    async def _seed(self, store: Store) -> None:
        """The firms and models that an admin chose stay. So do her weights, unless the conditions changed."""
        identity, roster = self._home.identity(), self._roster
        tokenizer = Tokenizer.from_bytes(self._home.tokenizer.read_bytes())
        admin = await store.accounts.add_user("admin", "consortium", admin=True)
        user = await store.accounts.add_user("lawyer", firm_name(0))
        await store.accounts.add_key(admin.id, identity.admin_key)
        await store.accounts.add_key(user.id, identity.user_key)
        await store.rosters.add_tokenizer(tokenizer.fingerprint, tokenizer.to_bytes())
        current = await store.rosters.current()
        if roster != identity.roster or current is None:
            chosen = roster if current is None else _reweighed(current, roster)
            try:
                await store.rosters.add(chosen)
            except RosterRetired:
                raise ClusterError(
                    f"these weights give roster {chosen.id}, which is retired; choose others"
                ) from None
            self._home.write_roster(chosen, current=True)
            self._home.remember(replace(identity, roster=roster))

    async def _mirror(self, store: Store) -> None:
        written: dict[str, bool] = {}
        while True:
            for record in await store.rosters.all():
                if written.get(record.id) != record.current:
                    name = record.roster.vocabulary.tokenizer
                    if record.id not in written and (content := await store.rosters.tokenizer(name)):
                        self._home.write_tokenizer(name, content)
                    self._home.write_roster(record.roster, current=record.current)
                    written[record.id] = record.current
            await asyncio.sleep(_POLL_S)
