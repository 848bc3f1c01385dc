"""A node runs only a PostgreSQL that its pgBackRest can archive."""

from pathlib import Path

import pytest

from enbanc.replica.postgres.installed import postgres_for
from enbanc.store import StoreError


def test_a_postgres_that_is_too_new_for_pgbackrest_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def install(name: str, version: str) -> None:
        (tmp_path / name).write_text(f"#!/bin/sh\necho {name} {version}\n")
        (tmp_path / name).chmod(0o755)

    monkeypatch.setenv("PATH", str(tmp_path))
    (tmp_path / "PG_VERSION").write_text("18\n")
    install("postgres", "18.6")
    install("pgbackrest", "2.45")
    with pytest.raises(StoreError, match=r"PostgreSQL 18 needs pgBackRest 2\.56 or later"):
        postgres_for(tmp_path)
    install("pgbackrest", "2.60.2")
    assert postgres_for(tmp_path) == tmp_path
