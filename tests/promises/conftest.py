from collections.abc import Callable
from functools import partial
from pathlib import Path

import pytest

from tests.sabotage.saboteur import Saboteur


@pytest.fixture
def sabotage(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Callable[..., Saboteur]:
    """`sabotage(*patches)` breaks the clusters that the test starts afterwards."""
    return partial(Saboteur, monkeypatch, tmp_path)
