"""Where a server keeps its own small files: disputes, doubts, coordinators' addresses and its status port."""

import contextlib
import hashlib
import os
import stat
import tempfile
from pathlib import Path


def notes_folder(identity: Path) -> Path:
    """Its identity folder. If that is read-only, as a mounted secret is, a private temporary one instead."""
    if os.access(identity, os.W_OK) or not identity.exists():
        return identity
    name = hashlib.blake2s(bytes(identity.resolve()), digest_size=8).hexdigest()
    with contextlib.suppress(OSError):
        (folder := Path(tempfile.gettempdir(), f"enbanc-{os.getuid()}-{name}")).mkdir(0o700, exist_ok=True)
        found = folder.lstat()  # Anybody could have made it first.
        if stat.S_ISDIR(found.st_mode) and found.st_uid == os.getuid() and not found.st_mode & 0o077:
            return folder
    return identity
