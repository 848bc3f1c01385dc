"""A server whose identity is read-only still keeps its notes, where nobody else can touch them."""

import os
import tempfile
from pathlib import Path

import pytest

from enbanc.worker.notes_folder import notes_folder


@pytest.mark.parametrize("squatter", ["none", "an open folder", "a link"])
def test_a_read_only_identity_gets_a_private_folder(tmp_path: Path, monkeypatch, squatter: str) -> None:
    (identity := tmp_path / "identity").mkdir(0o700)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    assert notes_folder(identity) == identity
    monkeypatch.setattr(os, "access", lambda *_: False)  # Permissions would not bind root.
    folder = notes_folder(identity)
    assert folder != identity and folder.stat().st_mode & 0o777 == 0o700
    if squatter == "an open folder":
        folder.chmod(0o777)
    elif squatter == "a link":
        folder.rmdir()
        folder.symlink_to(identity)
    assert notes_folder(identity) == (folder if squatter == "none" else identity)
