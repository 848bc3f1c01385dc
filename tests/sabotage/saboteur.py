"""Faults from inside a node. The product has no switch for them: they are patched in at start-up."""

import os
from pathlib import Path

import pytest

from tests.promises.witness import until

_SITE = Path(__file__).parent / "site"
_CHECKOUT = Path(__file__).parents[2]


class Saboteur:
    """Every cluster that starts while this exists has the named functions of `patches` applied."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, folder: Path, *patches: str) -> None:
        self._folder = folder
        monkeypatch.setenv("PYTHONPATH", os.pathsep.join([str(_SITE), str(_CHECKOUT)]), prepend=os.pathsep)
        monkeypatch.setenv("SABOTAGE_PATCHES", " ".join(patches))
        monkeypatch.setenv("SABOTAGE_FOLDER", str(folder))

    async def strike(self, trigger: str) -> None:
        """Return once exactly one node has taken this trigger."""
        path = self._folder / trigger
        path.touch()
        await until(lambda: not path.exists())
