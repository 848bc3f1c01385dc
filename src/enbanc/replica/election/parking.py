"""Lets a node that is stopped cleanly be restarted as if it had only paused.

Any other start is distrusted, since the disk may be an old one. Here the node leaves etcd's files and a
random token on its disk, and the token with one other node, which honours it once. So only the disk that
stopped last can resume, and a copy of it cannot. See journal/members.md.
"""

import asyncio
import contextlib
import io
import secrets
import shutil
import zipfile
import zlib

import msgspec
import structlog

from enbanc.files import write_private
from enbanc.replica.health.status import Action, Peers
from enbanc.replica.postgres.disk import Disk
from enbanc.wire.identity.certificates import Identity
from enbanc.wire.identity.credentials import Role

_LEAVE, _REDEEM = "/token", "/token/redeem"

log = structlog.get_logger()


class Parked(msgspec.Struct, frozen=True):
    node: str
    holder: str
    lsn: int
    """It has confirmed nothing beyond this place in its log."""
    token: str = msgspec.field(default_factory=secrets.token_hex)


class Parking:
    def __init__(self, disk: Disk, peers: Peers) -> None:
        self.actions: dict[str, Action] = {_LEAVE: self._hold, _REDEEM: self._honour}
        self._disk = disk
        self._peers = peers
        self._held: dict[str, Parked] = {}

    async def park(self, parked: Parked) -> None:
        """Once the node's programs have ended."""
        try:
            await asyncio.to_thread(self._pack, parked)
        except OSError as error:
            log.error("this node will need all the others to start again", reason=str(error))
        else:
            await self._peers.tell(parked.holder, _LEAVE, parked)

    async def resume(self) -> Parked | None:
        """If the token is honoured, etcd's files are back in place."""
        unusable = OSError, zipfile.BadZipFile, zlib.error, msgspec.DecodeError
        with contextlib.suppress(*unusable), zipfile.ZipFile(self._disk.parked) as files:
            parked = msgspec.json.decode(files.comment, type=Parked)
            if await self._peers.tell(parked.holder, _REDEEM, parked):
                shutil.rmtree(self._disk.etcd, ignore_errors=True)
                await asyncio.to_thread(files.extractall, self._disk.etcd)
                self._disk.etcd.chmod(0o700)
                self._disk.programs.hand_over(self._disk.etcd)
                return parked
        return None

    def forget(self) -> None:
        """Whenever the node's etcd member starts."""
        self._held.clear()
        self._disk.parked.unlink(missing_ok=True)

    def _pack(self, parked: Parked) -> None:
        with zipfile.ZipFile(packed := io.BytesIO(), "w", zipfile.ZIP_DEFLATED, compresslevel=1) as files:
            files.comment = msgspec.json.encode(parked)
            for path in self._disk.etcd.rglob("*"):
                if path.suffix != ".tmp":
                    files.write(path, path.relative_to(self._disk.etcd))
        write_private(self._disk.parked, packed.getvalue())

    async def _hold(self, caller: Identity, body: bytes) -> bool:
        parked = msgspec.json.decode(body, type=Parked)
        if allowed := caller.role == Role.STORE and parked.node in self._peers.nodes.values():
            self._held[parked.node] = parked
        return allowed

    async def _honour(self, _: Identity, body: bytes) -> bool:
        parked = msgspec.json.decode(body, type=Parked)
        if held := self._held.get(parked.node) == parked:
            del self._held[parked.node]
        return held
