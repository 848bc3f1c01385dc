"""The directory of a local cluster: its models, keys, rosters and logs."""

import fcntl
import os
import shutil
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from enbanc.domain.roster import Member, Roster
from enbanc.domain.tokenizer import Tokenizer
from enbanc.lab.cluster import ClusterError
from enbanc.lab.conditions import firm_name
from enbanc.lab.manifest import write_json, write_private
from enbanc.models.firms import load_model
from enbanc.models.standins import build_standins
from enbanc.store import open_store
from enbanc.store.accounts import new_key

Progress = Callable[[str, int, int], None]
_LOCK_WAIT_S = 3.0
_LINKED_FROM = 1 << 20


class Identity(msgspec.Struct, frozen=True, kw_only=True):
    """What a cluster keeps from one start to the next, besides its store."""

    admin_key: str = msgspec.field(default_factory=new_key)
    user_key: str = msgspec.field(default_factory=new_key)
    port: int = 0
    roster: Roster | None = None
    """The last roster that was made from the conditions and put in the store."""


@dataclass(frozen=True)
class Home:
    root: Path

    @property
    def drafter(self) -> Path:
        return self.root / "drafter"

    @property
    def tokenizer(self) -> Path:
        return self.root / "tokenizer"

    def firm(self, index: int) -> Path:
        return self.root / "firms" / firm_name(index)

    def model(self, index: int) -> Path:
        return self.firm(index) / "model"

    def node(self, name: str) -> Path:
        return self.root / "nodes" / name

    def log(self, name: str) -> Path:
        return self.root / "logs" / f"{name.replace('/', '-')}.log"

    def lock(self) -> int:
        """Claim the directory for as long as the returned descriptor is open."""
        self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock = os.open(self.root / "lock", os.O_RDWR | os.O_CREAT, 0o600)
        deadline = time.monotonic() + _LOCK_WAIT_S
        while time.monotonic() < deadline:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                time.sleep(0.05)
            else:
                return lock
        os.close(lock)
        raise ClusterError(f"a cluster is already running in {self.root}; stop it, or choose another --dir")

    def identity(self) -> Identity:
        path = self.root / "identity.json"
        if not path.exists():
            self.remember(Identity())
        try:
            return msgspec.json.decode(path.read_bytes(), type=Identity)
        except msgspec.DecodeError as error:
            raise ClusterError(f"{path} is damaged: {error}") from None

    def remember(self, identity: Identity) -> None:
        write_json(self.root / "identity.json", identity)

    def install_standins(self, firms: int, progress: Progress | None) -> None:
        """Give a stand-in to each firm that has no model. What is already here stays."""
        folders = [self.drafter, *map(self.model, range(firms))]
        if self.tokenizer.exists() and all(folder.exists() for folder in folders):
            return
        standins = build_standins(firms, progress)
        for source, folder in zip([standins.drafter, *standins.firms], folders, strict=True):
            if not folder.exists():
                draft = folder.with_suffix(".partial")
                shutil.rmtree(draft, ignore_errors=True)
                shutil.copytree(source, draft, copy_function=_link_or_copy)
                draft.rename(folder)
        if not self.tokenizer.exists():
            write_private(self.tokenizer, standins.tokenizer.read_bytes())

    def roster(self, weights: Sequence[float]) -> Roster:
        """The cluster's roster at these weights. Its models are those of the first start."""
        if (known := self.identity().roster) is not None:
            seats = zip(known.members, weights, strict=True)
            members = tuple(Member(member.firm, weight, member.model) for member, weight in seats)
            return msgspec.structs.replace(known, members=members)
        models = [load_model(self.model(index)) for index in range(len(weights))]
        members = tuple(
            Member(firm_name(index), weight, models[index].fingerprint)
            for index, weight in enumerate(weights)
        )
        return Roster(members, models[0].vocabulary, min(model.context for model in models))

    async def seed_store(self, url: str, roster: Roster) -> None:
        """Put the keys and the roster in the store. A roster that an admin chose since stays current."""
        identity = self.identity()
        tokenizer = Tokenizer.from_bytes(self.tokenizer.read_bytes())
        async with await open_store(url) as store:
            admin = await store.accounts.add_user("admin", "consortium", admin=True)
            user = await store.accounts.add_user("lawyer", firm_name(0))
            await store.accounts.add_key(admin.id, identity.admin_key)
            await store.accounts.add_key(user.id, identity.user_key)
            await store.rosters.add_tokenizer(tokenizer.fingerprint, tokenizer.to_bytes())
            if roster != identity.roster or await store.rosters.current() is None:
                write_json(self.root / "rosters" / f"{roster.id}.json", roster)
                await store.rosters.add(roster)
                write_json(self.root / "rosters" / "current.json", roster)
                self.remember(msgspec.structs.replace(identity, roster=roster))


def _link_or_copy(source: str, target: str) -> None:
    """Large tables are linked, so that all firms map one copy of the public ones."""
    try:
        if os.path.getsize(source) >= _LINKED_FROM:
            os.link(source, target)
            return
    except OSError:
        pass
    shutil.copy(source, target)
