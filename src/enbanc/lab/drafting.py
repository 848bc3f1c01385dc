"""Which drafter a local cluster has. Its coordinators always watch `D/drafter`, so a swap there counts."""

import itertools
import os
from pathlib import Path

import msgspec
from msgspec.structs import replace

from enbanc.lab.cluster import ClusterError
from enbanc.lab.conditions import Conditions
from enbanc.lab.home import Home
from enbanc.models.standins import distilled_drafter, public_model, trigram_drafter

_BUNDLED = {"distilled": distilled_drafter, "trigram": trigram_drafter, "public": public_model}
_CHOSEN = Path("config/drafter")
"""A link to the drafter of one run. `D/drafter` points here, which tells it from a link of the operator's."""
_OWN = "drafter.own"


class Drafting(msgspec.Struct, frozen=True):
    tokens: int | None = None
    drafter: str | None = None
    """A folder, the name of a bundled drafter, or `none`. By default the directory's own, if it has one."""
    second_drafter: str | None = None
    """Likewise, but by default there is none."""

    def under(self, conditions: Conditions) -> "Drafting":
        first = self.drafter or conditions.drafter.model
        second = self.second_drafter or (conditions.second_drafter.model if first != "none" else None)
        return replace(self, drafter=first, second_drafter=second)


def drafter_folder(drafter: str) -> Path:
    return _BUNDLED[drafter]() if drafter in _BUNDLED else Path(drafter).absolute()


def _existing(drafter: str) -> Path:
    if not (folder := drafter_folder(drafter)).is_dir():
        raise ClusterError(
            f"the drafter {folder} is neither a folder nor one of: {', '.join(_BUNDLED)}, none"
        )
    return folder


def choose(home: Home, drafting: Drafting) -> None:
    """Link the directory to the chosen drafters until the next start. No drafter is ever deleted."""
    home.second_drafter.unlink(missing_ok=True)
    if drafting.second_drafter and drafting.second_drafter != "none":
        if drafting.drafter == "none":
            raise ClusterError("a second drafter checks the first one's guesses, so it needs a first")
        home.second_drafter.parent.mkdir(exist_ok=True)
        home.second_drafter.symlink_to(_existing(drafting.second_drafter))
    if drafting.drafter is None or drafting.drafter == "none":
        return
    folder, own, link = _existing(drafting.drafter), home.root / _OWN, home.root / _CHOSEN
    if folder.resolve() == home.drafter.resolve():
        return
    if os.path.lexists(home.drafter):
        if os.path.lexists(own):  # the operator has swapped drafters since this one was set aside
            names = (home.root / f"{_OWN}-{number}" for number in itertools.count(1))
            own.rename(next(name for name in names if not os.path.lexists(name)))
        home.drafter.rename(own)
    link.parent.mkdir(exist_ok=True)
    link.unlink(missing_ok=True)
    link.symlink_to(folder)
    home.drafter.symlink_to(_CHOSEN)


def put_back_own(home: Home) -> None:
    """Undo an earlier start's choice, unless the operator has swapped in another drafter since."""
    if home.drafter.is_symlink() and home.drafter.readlink() == _CHOSEN:
        home.drafter.unlink()
    if not os.path.lexists(home.drafter) and os.path.lexists(home.root / _OWN):
        (home.root / _OWN).rename(home.drafter)
