"""The models that a server holds. They follow its list of folders while it serves."""

import asyncio
import math
from collections.abc import Callable, Container, Mapping, Sequence, Set
from pathlib import Path
from typing import Any, NamedTuple, Self

import structlog
from msgspec.structs import replace
from numpy.typing import NDArray

from enbanc.errors import ConfigError
from enbanc.models.base import Model
from enbanc.models.firms import load_model
from enbanc.models.offers import offers_of
from enbanc.wire.link import MAX_MODELS, Offer
from enbanc.worker.pool import Limits, Pool, Pooled
from enbanc.worker.seals import digest_of_weights
from enbanc.worker.threads import guarded
from enbanc.worker.watched import Calls, Watched, unsound

_UNUSED_S = 5.0
"""How long an unlisted model must be said to be out of use, so that every coordinator has had its say."""
_RETRY_S = 60.0
_NO_LIMITS = Limits()
_log = structlog.get_logger()


class _Held(NamedTuple):
    offers: list[Offer]
    """One for each of its fingerprints, the present one first."""
    models: dict[str, Model]
    pools: dict[str, Pool]
    watched: dict[str, Watched]
    weights: Sequence[NDArray[Any]]
    digest: bytes
    """Of those weights, as they were loaded."""


class Holdings:
    def __init__(self, models: Mapping[str, Model], limits: Limits = _NO_LIMITS) -> None:
        """`models` are by folder."""
        self._limits = limits
        self._held = {folder: self._hold(model) for folder, model in models.items()}
        self._needed_at: dict[str, float] = {}
        self._failed_at: dict[str, float] = {}
        self._withdrawn: set[str] = set()
        """The models that have gone wrong here. Nothing could vouch for one that was loaded after that."""
        self._complaint = ""
        self.successors: dict[str, str] = {}
        """As in a coordinator's `Notice`."""

    @classmethod
    def load(cls, folders: Sequence[str], limits: Limits = _NO_LIMITS) -> tuple[Self, list[str]]:
        """Those that load, and why each other does not. Raises ConfigError if none does."""
        holdings, reasons = cls({}, limits), []
        for folder in folders:
            try:
                holdings._held[folder] = holdings._open(folder)
            except (Exception, SystemExit) as error:  # a firm's own back end may raise anything
                reasons.append(str(error))
        if not holdings._held:
            raise ConfigError(f"models: {reasons[0]}")
        return holdings, reasons

    @property
    def models(self) -> dict[str, Model]:
        """By fingerprint."""
        return {name: self._held[folder].models[name] for name, folder in self.folders.items()}

    @property
    def folders(self) -> dict[str, str]:
        """The one that serves under each fingerprint: the one that is meant, or else the earliest."""
        offers = [(offer, folder) for folder, held in reversed(self._held.items()) for offer in held.offers]
        return {offer.model: folder for offer, folder in sorted(offers, key=lambda x: self._is_meant(x[0]))}

    @property
    def offers(self) -> list[Offer]:
        """The oldest fingerprints come last, since a link ends if it is sent more than it allows.

        Of those with one fingerprint, the first is the one that serves.
        """
        folders = self.folders
        ranked = [
            ((folders[offer.model] != folder, age), offer)
            for folder, held in self._held.items()
            for age, offer in enumerate(held.offers)
        ]
        return list(dict.fromkeys(offer for _, offer in sorted(ranked, key=lambda x: x[0])))[: 2 * MAX_MODELS]

    def pool(self, fingerprint: str) -> Pool | None:
        """The budget of the model that serves under a fingerprint, if it has one."""
        pools = {folder: x.pools[fingerprint] for folder, x in self._held.items() if fingerprint in x.pools}
        return pools.get(self.folders[fingerprint]) if pools else None

    @property
    def owes_probe(self) -> bool:
        return any(each.due for held in list(self._held.values()) for each in held.watched.values())

    def prove(self, *, fully: Container[str] = (), later: bool = False) -> Calls:
        """As `Watched.prove`, for every model, and `fully` for those named. It runs on the models' thread."""
        calls = Calls()
        for held in list(self._held.values()):
            for name, watched in held.watched.items():
                calls = calls.plus(watched.prove(held.models[name], fully=name in fully, later=later))
        return calls

    def check_weights(self) -> None:
        """Raise Unsound if any has changed. Probes read few of them. It may run beside the passes."""
        for held in list(self._held.values()):
            if digest_of_weights(held.weights) != held.digest:
                raise unsound(held.offers[0].model, "its weights have changed in memory")

    def withdraw(self, model: str, in_use: Set[str] | None) -> bool:
        """Drop a model that has gone wrong, if no roster needs it and another remains."""
        folders = {folder: held for folder, held in self._held.items() if model in held.models}
        needed = in_use is None or any(in_use & held.models.keys() for held in folders.values())
        if needed or len(folders) == len(self._held):
            return False
        for folder in folders:
            self._withdrawn.update(self._held.pop(folder).models)
            _log.error("model dropped, and none is loaded until a restart", model=model, folder=folder)
        return True

    async def follow(self, listed: Callable[[], Sequence[str]], in_use: Set[str] | None, now: float) -> None:
        """Drop the unlisted models that no roster needs, and load one that is newly listed.

        Taking a model from a roster would pause every firm, so that waits for the roster to drain.
        `in_use` is None while no coordinator has said which are. Raises Unsound if one was withdrawn.
        """
        if needed := self._withdrawn.intersection(in_use or ()):
            raise unsound(min(needed), "a roster now needs it")
        try:
            folders, self._complaint = listed(), ""
        except Exception as error:  # a parser can fail in many ways on a file that is being edited
            if self._complaint != str(error):
                _log.error("the settings cannot be read, so the models stay", reason=str(error))
            self._complaint = str(error)
            return
        for folder, held in list(self._held.items()):
            if folder in folders or in_use is None or in_use & held.models.keys():
                self._needed_at[folder] = now
            elif now - self._needed_at.setdefault(folder, now) >= _UNUSED_S:
                del self._held[folder], self._needed_at[folder]
                _log.info("model dropped", model=held.offers[0].model, folder=folder)
        self._failed_at = {folder: at for folder, at in self._failed_at.items() if folder in folders}
        for folder in folders:
            due = now - self._failed_at.get(folder, -math.inf) >= _RETRY_S
            if folder not in self._held and due and len(self._held) < MAX_MODELS and not self._withdrawn:
                await self._load(folder, now)
                return

    async def _load(self, folder: str, now: float) -> None:
        try:
            self._held[folder] = held = await asyncio.to_thread(self._open, folder)
        except (Exception, SystemExit) as error:  # a firm's own back end may raise anything
            self._failed_at[folder] = now
            _log.error("a model cannot be loaded", folder=folder, reason=str(error))
        else:
            _log.info("model loaded", model=held.offers[0].model, folder=folder)

    def _is_meant(self, offer: Offer) -> bool:
        return self.successors.get(offer.model) == offer.successor

    def _open(self, folder: str) -> _Held:
        return guarded(lambda: self._hold(load_model(Path(folder))))

    def _hold(self, model: Model) -> _Held:
        """Fingerprints whose states have another size have caches of their own, as a second model would."""
        held = _Held([], {}, {}, {}, model.fixed_arrays, digest_of_weights(model.fixed_arrays))
        pools = dict[int, Pool]()
        for offer in offers_of(model):
            name = offer.model
            held.models[name] = held.watched[name] = each = Watched(model.by_fingerprint()[name], offer.probe)
            if pool := self._limits.pool(each):
                held.pools[name] = pool = pools.setdefault(each.state_bytes, pool)
                held.models[name] = Pooled(each, pool)
            held.offers.append(replace(offer, open_tokens=pool.whole) if pool else offer)
        return held
