"""The directory of a local cluster: its models, keys, rosters and logs."""

import contextlib
import fcntl
import os
import shutil
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from enbanc.domain.roster import Member, Roster
from enbanc.domain.tokenizer import Tokenizer
from enbanc.files import write_private
from enbanc.lab.cluster import ClusterError
from enbanc.lab.conditions import Conditions, Firm, firm_name, plain
from enbanc.lab.described import describe
from enbanc.lab.manifest import Manifest, write_json
from enbanc.models.card import ModelError, load_tokenizer
from enbanc.models.standins import build_standins, distilled_drafter, public_drafter, standin_tokenizer
from enbanc.store.address import is_postgres, shown
from enbanc.store.tables.accounts import new_key

Progress = Callable[[str, int, int], None]
_LOCK_WAIT_S = 3.0
_LINKED_FROM = 1 << 20


class Identity(msgspec.Struct, frozen=True, kw_only=True):
    """What a cluster keeps from one start to the next, besides its store."""

    admin_key: str = msgspec.field(default_factory=new_key)
    user_key: str = msgspec.field(default_factory=new_key)
    ports: dict[str, int] = {}
    store: str | None = None
    """`sqlite`, `postgres` for store nodes of its own, or the address of a database."""
    store_nodes: int = 3
    roster: Roster | None = None
    """The last roster that was made from the conditions and put in the store."""


@dataclass(frozen=True)
class Home:
    root: Path

    @property
    def drafter(self) -> Path:
        return self.root / "drafter"

    @property
    def second_drafter(self) -> Path:
        """A link, which only a run with a second drafter has."""
        return self.root / "config" / "second-drafter"

    @property
    def store_settings(self) -> Path:
        """The operator's own, for every store node."""
        return self.root / "store.toml"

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

    @contextlib.contextmanager
    def lock(self, host: str = "") -> Iterator[int]:
        """Claim the directory, or one host's share, for as long as any process holds the descriptor."""
        self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
        with (self.root / f"{host}.lock").open("a") as file:
            deadline = time.monotonic() + _LOCK_WAIT_S
            while True:
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                if time.monotonic() > deadline:
                    raise ClusterError(f"a cluster is already running in {self.root}; stop it first")
                time.sleep(0.05)
            yield file.fileno()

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

    def manifest(self, urls: list[str], links: str | None = None) -> Manifest:
        keys = self.identity()
        return Manifest(url=urls[0], urls=urls, admin_key=keys.admin_key, user_key=keys.user_key, links=links)

    def settle_firms(self, conditions: Conditions | None, firms: int | None) -> Conditions:
        """A directory keeps its firms. Without conditions it also keeps their weights."""
        roster = self.identity().roster
        if conditions is None and roster is not None:
            conditions = Conditions(tuple(Firm(weight=member.weight) for member in roster.members))
        conditions = conditions or (plain() if firms is None else plain(firms))
        count = len(conditions.firms)
        if roster is not None and {count, firms or count} != {len(roster.members)}:
            raise ClusterError(f"{self.root} holds {len(roster.members)} firms; choose another --dir")
        if firms not in (None, count):
            raise ClusterError(f"the conditions have {count} firms, but {firms} were given")
        return conditions

    def settle_store(self, asked: str | None) -> str:
        """A directory that has served keeps its store, since another would start without its sessions.

        An address may change, with its password or after a move, so the caller checks what is behind it.
        """
        identity = self.identity()
        held = identity.store if identity.roster else None
        if asked and held and asked != held and not is_postgres(asked):
            raise ClusterError(
                f"{self.root} keeps its data in {shown(held)}; choose another --dir for {asked}"
            )
        store = asked or held or "sqlite"
        if store != "postgres" and self.store_settings.exists():
            raise ClusterError(f"{self.store_settings} is for store nodes, which need --store postgres")
        self.remember(msgspec.structs.replace(identity, store=store))
        return store

    def settle_store_nodes(self, asked: int | None) -> int:
        """A directory that has served keeps its number of store nodes too."""
        identity = self.identity()
        if asked and asked != identity.store_nodes:
            if identity.roster:
                raise ClusterError(
                    f"{self.root} has {identity.store_nodes} store nodes; choose another --dir for {asked}"
                )
            self.remember(msgspec.structs.replace(identity, store_nodes=asked))
        return asked or identity.store_nodes

    def install(self, firms: int, own: Sequence[Path], progress: Progress | None) -> None:
        """Seat the `own` models in order, and stand-ins for the rest. What has served stays as it is."""
        new = self.identity().roster is None
        for index, folder in enumerate(own):
            seat = self.model(index)
            if new and seat.is_symlink():
                seat.unlink()
            if not seat.exists():
                seat.parent.mkdir(parents=True, exist_ok=True)
                seat.symlink_to(folder.resolve(), target_is_directory=True)
            elif seat.resolve() != folder.resolve():
                raise ClusterError(f"{seat} is another model than {folder}; choose another --dir")
        if empty := [index for index in range(firms) if not os.path.lexists(self.model(index))]:
            standins = build_standins(firms, progress)
            for index in empty:
                _copy_folder(standins.firms[index], self.model(index))
            self._install_drafter(progress)
        if new:
            tokenizer = self._first_tokenizer(max(len(own), 1))
            write_private(self.tokenizer, tokenizer.to_bytes())
            with contextlib.suppress(ModelError):  # without the stand-ins' packages there is no drafter
                if tokenizer.fingerprint == standin_tokenizer().fingerprint:
                    self._install_drafter(progress)
                else:
                    _copy_folder(public_drafter(tokenizer, progress), self.drafter)

    def _install_drafter(self, progress: Progress | None) -> None:
        if not self.drafter.exists():
            _copy_folder(distilled_drafter(progress), self.drafter)

    def _first_tokenizer(self, firms: int) -> Tokenizer:
        """The roster gets the conventions of the first model with a chat template, or else the first's."""
        tokenizers = [load_tokenizer(self.model(index)) for index in range(firms)]
        chosen = next((tokenizer for tokenizer in tokenizers if tokenizer.template), tokenizers[0])
        try:
            chosen.require_servable()
        except ValueError as error:
            raise ClusterError(f"the tokenizer of {self.model(0).resolve()} will not do: {error}") from None
        return chosen

    def roster(self, weights: Sequence[float]) -> Roster:
        """The cluster's roster at these weights. Its models are those of the first start."""
        if (known := self.identity().roster) is not None:
            seats = zip(known.members, weights, strict=True)
            weighed = tuple(Member(member.firm, weight, member.model) for member, weight in seats)
            return msgspec.structs.replace(known, members=weighed)
        members, models = [], describe([self.model(index) for index in range(len(weights))])
        for index, (weight, model) in enumerate(zip(weights, models, strict=True)):
            members.append(Member(firm_name(index), weight, model.fingerprints[0]))
            if model.unportable:
                raise ClusterError(f"{self.model(index).resolve()} cannot be served: {model.unportable}")
            if not model.vocabulary.shares_tokens(models[0].vocabulary):
                first, other = self.model(0).resolve(), self.model(index).resolve()
                raise ClusterError(f"{other} and {first} have different tokenizers, so they cannot blend")
        vocabulary = Tokenizer.from_bytes(self.tokenizer.read_bytes()).vocabulary
        return Roster(tuple(members), vocabulary, min(model.context for model in models))

    def current_roster(self) -> Roster:
        """The store's current roster, as last mirrored."""
        return msgspec.json.decode((self.root / "rosters" / "current.json").read_bytes(), type=Roster)

    def write_tokenizer(self, fingerprint: str, content: bytes) -> None:
        write_private(self.root / "rosters" / f"{fingerprint}.tokenizer", content)

    def write_roster(self, roster: Roster, *, current: bool) -> None:
        for name in [roster.id, "current"] if current else [roster.id]:
            write_json(self.root / "rosters" / f"{name}.json", roster)


def _copy_folder(source: Path, target: Path) -> None:
    if not target.exists():
        draft = target.with_name(f".{target.name}")
        shutil.rmtree(draft, ignore_errors=True)
        shutil.copytree(source, draft, copy_function=_link_or_copy)
        draft.rename(target)


def _link_or_copy(source: str, target: str) -> None:
    """Large tables are linked, so that the disk holds one copy of the public ones."""
    if os.path.getsize(source) >= _LINKED_FROM:
        with contextlib.suppress(OSError):
            os.link(source, target)
    if not os.path.exists(target):
        shutil.copy(source, target)
    with open(target, "rb") as file:
        os.fsync(file.fileno())
